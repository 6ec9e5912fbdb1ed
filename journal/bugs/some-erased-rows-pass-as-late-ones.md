# Some erased rows passed as late ones

**Found by** a model, as a developer, from a known issue.

**How it showed.** In a shard with only a check, one erased row came back and the audit passed: beside a verified top-up, another open erasure or an acceptance, in a copy, and after a wipe of scratch.

**Cause.** The audit compared a count, for only one kind of record, and took lost keys for no rows.

**Fix.** The rows with keys that were ever owed must give a current digest, or lie in the files that do. Without the keys the audit is refused. A tester found two false alarms in the first version, `half_done_erasure_is_called_returned` and `loss_then_erasure_refuses_late_rows`, and both are mended.

An erased row that never passed the gate is in no kept index, and can still come back unnoticed. Refusing every late row after an erasure would close that, but would fail each audit of a growing shard. Refusing them after any erasure from accepted rows was the second false alarm. Since that was narrowed, an accepted row that no verdict has seen can come back too, if its acceptance gave up as many rows as it added. A tester showed that with `accepted_erased_row_returns`. Telling the two apart needs a stored mark on the acceptance.

A mark on each shard in which an erasure has selected unowed rows was designed, and not built. A growing archive nearly always has such rows, and the mark could never end, so its audits would be refused for good. Only [an index of the selected keys](erased-rows-pass-as-top-up.md) would be exact.

**Cost.** Up to four more reads of such a shard while it has unverified late rows. After a wipe, those have to be verified or accepted.

**Test.** `ReturnedRowsTest`, in which `anErasedRowThatWasNeverOwedIsToldFromALateOneToo` is expected to fail.
