# A gate asked only witnesses in another table's archive

**Found by** a tester (a model).

**How it showed.** On Amazon, a source had an owed column in its file names. One file of the archive that owed it got a key that was then disabled, and the gate passed.

**Cause.** `LastCopyRule.mayDestroyValues` guessed that a job which keeps every value of its source can destroy nothing, and then took the recorded keys. [The earlier entry](../one-question-for-each-file.md) called that a choice.

**Fix.** The guess is deleted. Every gate that permits a deletion asks each file on which it relies.

**Cost.** By Amazon's limits and prices, three minutes and $0.40 for each million files of other tables in one prefix. Among 100 jobs with 165 million such files that is $66 a gate. Nothing ran on Amazon.

**What failed.** The first version cut the question as finely as the gate's own, into 64 tasks for each other archive, each of which read the bucket's rules. The load test counted 433 requests where it allows 400. A few tasks already reach a prefix's limit, so other archives keep their coarse cut.

**Test.** `KeysAndReplicasTest.aLastCopyInAFileNameIsKeptFromADeadKey`.
