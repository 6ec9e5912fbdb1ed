# A gate missed a dead key in the other archive on which it relied

**Found by** reading. The manual had it among the cases that nothing can tell.

**How it showed.** On Amazon, one file of another job's archive got an unusable key. A job that left out a column of its source, or kept its archive for a shorter time, passed its gate on a proof in that archive.

**Cause.** Other archives went by their recorded keys, and by two files of each page.

**Fix.** A deletion that [can destroy a value](../one-question-for-each-file.md#another-jobs-archive) asks each file on which it relies. So does the advice for a repair.

**Cost.** On Amazon, such a gate or repair takes three minutes for each million files of the largest other archive. Other gates cost what they did.

**Left.** A source that is kept whole may still have an owed column in its file names. It passes if it also has a column that is not owed. That is a known issue.

**Test.** `KeysAndReplicasTest.aDeletionThatDestroysValuesAsksEachFileOfAnotherJobsHome` and `LastCopyRuleTest.whichDeletionMayDestroyValues`.
