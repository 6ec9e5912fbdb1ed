# A worker that was set aside released a source whose real archive was empty

**Found by** the fourth tester of the record (a model).

**How it showed.** A lone worker read a staging store, and was set aside. The real store, whose archive was empty, then denied the leader, and `verify --release` passed.

**Cause.** The fix for `lone-worker-stays-suspect` awaited the leader only for top folders in which it had found a file.

**Fix.** A folder of a store that has answered the leader counts too, even if it was empty.

**Cost.** A lone worker waits while a store that once answered the leader no longer does.

**Test.** `ViewRuleTest.aStoreThatAnswersIsSeenEvenIfItIsEmpty` tests the rule. The tester's script shows the whole case on MinIO, and no test in the project does.
