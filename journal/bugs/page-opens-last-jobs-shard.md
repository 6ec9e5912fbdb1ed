# A cell opened a shard of the job that was viewed before

**Found by** a tester who tried the status page in a browser (a model).

**How it showed.** After a revoked token, a link to another job of as many shards, and a new login, a click opened the first job's
shard.

**Cause.** The cells kept the job's name, and a change of job while logged out did not clear them.

**Fix.** A cell takes the job from the address, and every change of job clears the page.

**Cost.** None.

**Test.** `StatusPageOnClusterTest.aLinkFollowedWhileLoggedOutLeavesNothingOfTheLastJob`.
