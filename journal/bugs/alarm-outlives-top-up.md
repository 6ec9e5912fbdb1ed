# `verify --release` passed a top-up while an audit's alarm stood

**Found by** a tester (a model).

**How it showed.** Late rows reached the archive, and the nightly audit failed on them, since no verdict covered them yet. `verify --release` then released the top-up and exited with 0, under the words "stop deleting".

**Cause.** The release was right, and the alarm was wrong. We played seven causes of a failed audit, each with the top-up verified before and after it.
A lost file and silently changed bytes stopped the top-up every time, also after `--reread` or an audit under an edited job file. It passed only if the archive held every release and the late rows, which is what an audit asks.
But only another audit ended the alarm.

**Fix.** The alarm of a MISMATCH is also off while a later run's VERIFIED stands and every release is proved. That run goes by the audit's reads, or by later ones.
At first a later void left it off, and `RevokedAuditTest` showed that a revoked worker's verdict then still counted. So it returns at a void, until an audit has passed.
An audit under another job file reads otherwise, so its alarm still needs an audit. Rows that are back after an erasure keep theirs too.

One alarm can rightly stand beside a release. After a certified row was corrected on both sides, the old certificate is unproved until it is withdrawn, and the manual lets the corrected shard go.

**Cost.** None.

**Tests.** `AlarmsTest.aTopUpAfterAFailedAuditIsReleasedJustIfTheAlarmHasEnded` and `noRunEndsTheAlarmOfRowsThatAreBackAfterAnAct`.
