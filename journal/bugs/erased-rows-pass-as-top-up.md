# Erased rows that were exported anew passed as a top-up

**Found by** a tester (a model).

**How it showed.** A tenant was erased from the archive, but not from its database. The next export brought its rows to both sides again, the top-up passed, and the archive owed them again without any act.

**Cause.** A fresh comparison admitted any rows. [An earlier fix](audit-advises-deleting-owed-rows.md) had even chosen that.

**Fix.** `verify` refuses a top-up wherever the ledger shows that its rows were erased, and `erase --gone` lets them in. A shard without a release goes by its kept keys, as its audit does.
A released one has only digests, so the later rows must be just what a record has lost to its erasures.

The first version took every base that was found by reading for an accepted one, so an added column turned the test off. A tester (a model) found that, and `ReturnedRowsTest.evenIfTheJobHasGainedAColumn` shows it.

**Later.** [Lists](../erased-lists.md) and [a refusal without them](../rows-without-a-list.md) now come before this fix. Until then, a top-up in a released shard passed with some of the erased rows, with others beside them, or with those of only one of several erasures. So did one after an acceptance or an added column there, or with the rows of several releases, and one in any shard whose keys are lost.

| Option | Why it lost |
|---|---|
| Refuse each top-up after an erasure | The way out is an acceptance, which takes any other loss too. It would become a daily habit. |
| Refuse later rows of a tenant that the base lacks | An erasure frees rows, and bans no tenant. `ReturnedRowsTest` and the random operator both demand that a new row of an erased tenant passes. |
| Keep the keys of the released rows | That is an index of the whole archive for good, which scratch drops at each release on purpose. |
| Index the keys of the selected rows at `erase` | It is exact, and would also tell [rows that were never owed](some-erased-rows-pass-as-late-ones.md). It needs new fields in the ledger and in bundles, grows with each daily erasure, and keeps a fingerprint of each erased key for ever. It was not built. |

**Cost.** Bringing erased rows back on purpose takes an acceptance. In a shard without a release, so does a top-up of rows that were accepted as lost, and each top-up after an act costs up to four more reads.

**Test.** `OutdatedRowsTest.erasedRowsThatAreExportedAnewAreOwedOnceTheyAreAccepted`, which replaces one that demanded the pass, `ReturnedRowsTest.soAreTheyInATopUp` and `aTopUpOfJustTheErasedRowsIsRefusedAfterOtherTopUpsAndAWipe`. See also `UnlistedRowsTest`.
