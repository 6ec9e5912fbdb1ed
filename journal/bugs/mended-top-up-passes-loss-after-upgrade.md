# After a released top-up, an ignored acceptance left no doubt

**Found by** the tester of the upgrade (a model).

**How it showed.** The audit passed without rows that had been restored and accepted under 0.7.0.

**Cause.** The search for [ignored acceptances](ignored-acceptance-passes-loss.md) began at the last release, but the verdict that had passed the rows hung below the earlier one.

**Fix.** It looks at all of the shard's records. If the idle act named tenants, the audit only warns: failing there refused the sound state of `KeptStatesTest`.

**Cost.** The complete archive fails its audit too, until it is accepted again.

**Test.** `FormerStoriesTest.aLossThatTheRecordsMayHideFailsUntilTheShardIsAccepted`
