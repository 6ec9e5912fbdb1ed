# A repeated verify took over an earlier run's slices

**Found by** a tester (a model).

**How it showed.** A row changed behind a slow `verify`. The operator raised the rate and repeated the command, which said VERIFIED. The same happened when a new leader merged a queued `verify` into an older run.

**Cause.** Finished slices were kept under the oldest open run, although they also served later ones.

**Fix.** They are kept under the newest, so each was read after every command that it serves had begun.

**Cost.** A read that is under way starts again when runs are merged.

**Test.** `FreshReadsTest#aVerifyThatIsMergedIntoAnEarlierOneTakesOverNoSlice`
