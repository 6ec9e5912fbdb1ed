# Many late rows hid what an acceptance had given up

**Found by** a model, as a developer, in a search for counts that stand in for digests.

**How it showed.** Three rows were deleted and four late ones came before `erase --gone`. When the three came back with a whole export, the gate and the audit passed.

**Cause.** An acceptance with more rows than its obligation was taken to have only added some.

**Fix.** It looks for each obligation by its digest, and remembers those that it does not find. The other counts in these rules compare a set with its own subset, or only spare a read. One that may be inexact now keeps an erasure open.

**Cost.** An acceptance may read its shards once more.

**Test.** `ReturnedRowsTest.manyLateRowsDoNotHideWhatAnAcceptanceHasGivenUp`.
