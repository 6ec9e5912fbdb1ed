# The rest of a checked source verified against an archive that had lost the same rows

**Found by** the tester of the core (a model).

**How it showed.** One of two source files was deleted on a `check`, and the archive lost just its rows. `verify`, a new `check` and an audit of all shards passed.

**Cause.** The two sides were equal, and that VERIFIED took the certificate's place as a new export's would.

**A failed attempt.** If equal sides had fewer rows than the last certificate, the source was held against that certificate's manifest, and with no new or changed file the shard was refused as `unaccounted`.
That mended the script. But `FaultRunTest` then met a shard of 36 rows whose certificate had had 37, and whose sides were equal. It was refused for good, which broke the promise of progress.
A file that is taken out of both sides on purpose leaves the very same files and ledger as this loss, so no rule in `verify` can tell them apart. The change was undone, and the fault test was left alone.

**Fix.** Open. The verdict is true of the files, and only the audit is wrong. An audit could name such a shard by itself, at the price of naming every such correction too. There was no time to try that.

**Test.** `CertifiedRowsTest#whatIsLeftOfACheckedSourceIsNoNewExport` and its variants, which are expected to fail.
