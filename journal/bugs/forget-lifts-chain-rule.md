# `forget` lifted the protection that a certificate had given

**Found by** a reading of the code (a model).

**How it showed.** A source was deleted on its certificate, the job was forgotten, and a second job released the archive without a column.

**Cause.** The permits lay in the job, and went with it.

**Fix.** The ledger keeps them, and the work store keeps their lists of archive files. That archive is still known by its folder or by any file's bytes. If it has vanished, a job that could read it and leaves a column out is refused, as for a job that is kept.

**Wrong turns.** To refuse `forget` once the source is gone would miss an operator who forgets first, and would keep every trial job for good. At first a vanished archive was not heeded, since a deleted trial leaves the very same state. But that trades a lost column for a refusal. So a trial now stops no job on its source's path or in its archive's folder, and no other once [the operator has declared it a trial](reused-name-settles-forgotten-job.md).

**Not covered.** A job that writes a moved and rewritten archive back into its old folder, without a column, looks like the real job after a trial. `PartitionedAnewTest.andIfAForgottenJobsFolderIsWrittenTo` is expected to fail. And `forget` still takes the certificate back, so that the source's files may count as an archive: that is the only way out of a job with swapped sides.

**Cost.** Those lists stay for good, though `forget` removes the rest of the manifests. A job on other folders that drops or retypes a column of a deleted, certified trial has to declare it a trial.

**Test.** `OnlyCopiesTest.aCertifiedArchiveKeepsItsColumnsAfterItsJobIsForgotten` and `evenIfItIsThenCompactedElsewhere`, beside `norTheRealJobOnOneOfItsFolders` and `aTrialOnOtherFoldersStopsALossyJobOnlyUntilItIsMarkedAsOne`
