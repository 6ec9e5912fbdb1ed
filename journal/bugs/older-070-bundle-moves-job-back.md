# An older bundle took a job that 0.7.0 had restored back to its abandoned archive

**Found by** the tester of the upgrade (a model).

**How it showed.** After that restore, `audit --all` passed the old copy while the real archive had lost rows.

**Cause.** [Dating an upgraded ledger's homes](move-by-070-is-not-restored.md) caused it. A restored release keeps its first time, which precedes every bundle.

**Fix.** Homes that have moved are dated by the restore that made the job. Without a release there is no such event, and they then outrank only homes that have never moved.

**Cost.** It still [guessed after two moves](twice-moved-archive-moves-back.md).

**Test.** `FormerStoriesTest.aRestoreLeavesTheJobAtItsLaterArchive`. 
