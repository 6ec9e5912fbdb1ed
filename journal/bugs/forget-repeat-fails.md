# A repeated `forget` exited with 2

**Found by** the tester of clients, access and stress (a model).

**How it showed.** The job was gone, and the command said that it had never been verified.

**Cause.** The repeat found no job.

**Fix.** The ledger remembers the names of removed jobs, and forgetting one again succeeds.

**Cost.** None.

**Test.** `RepeatedRequestsTest.aForgetSucceedsAgainButNotForAJobThatNeverWas`.
