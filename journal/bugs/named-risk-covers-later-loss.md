# A risk's name covered a later loss

**Found by** a tester (a model).

**How it showed.** The refusal named shard 0 of a job. Shard 1 then lost its archive file, and the advised `--risk` released its last copy.

**Cause.** The name had the job, but not its obligations.

**Fix.** The name ends in a mark of the obligations and columns at stake. [The design](../marked-risks.md) has the options that lost, and the costs.

**Test.** `WaivedRisksTest.aWaiverCoversNoLossThatCameAfterItsRefusal`.
