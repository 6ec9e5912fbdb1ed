# A late write lowered a mark

**Found by** the tester of the cluster under faults (a model).

**How it showed.** After a timed-out PUT had landed and one disk was lost, a confirmed release was gone.

**Cause.** Each node wrote over one file, and its own abandoned request was a second writer.

**Fix.** Each mark has a name of its own, and readers merge them. The options that lost are in [the design](../marks-that-cannot-mislead.md).

**Cost.** One DELETE for each mark, in the background. Releases up to 0.5.0 cannot read the new marks.

**Test.** `WorkStoreFaultsTest.aWriteThatLandsLateLowersNoMark`, and `LATE` in the model.
