# A job that shared a damaged archive went on advising deletion

**Found by** a tester (a model).

**How it showed.** Two range jobs shared a file that was lost. After the first one's audit had failed, the status page showed the second as VERIFIED and released, with the advice to delete, until its next listing.

**Cause.** A status looked only at its own job.

**Fix.** A shard with open obligations has an alarm if another job has found damage at their home since this job last looked there. A repeated audit that finds just the same counts from its first failure, so the alarm does not come back each night.

**Options that lost.** To list the other jobs after a failed audit would not help a command that exits first, or rows that have migrated.

**Cost.** A job whose rows are unharmed has the alarm too, until it is listed or audited.

**Test.** `KnownDamageTest.aJobThatSharesADamagedArchiveHasAnAlarmUntilItHasLookedThere`.
