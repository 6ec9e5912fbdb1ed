# A leader whose store answered slowly had no vote

**Found by** the tester of the fixes to the cluster (a model).

**How it showed.** Two workers read a staging store. The real archive was empty, and answered the leader after 8 s. `verify --release` released both shards.

**Cause.** The look ended before that answer, and a bucket that had answered as empty did not count as one that the leader sees.

**Fix.** The leader confirms a bucket that it finds empty too. The wrong release is gone, but the script is no pass: after 420 s both shards were still PENDING, and not refused. That is a known issue.

**Cost.** None.

**Test.** `ViewRuleTest` has the rule. The slow store has no test.
