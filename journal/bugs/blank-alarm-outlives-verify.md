# An alarm advised `verify` after that `verify`

**Found by** the tester of the record (a model).

**How it showed.** After a restore, an audit found an unreleased shard `unaccounted`. The shard was then VERIFIED, but `status` still said to stop deleting, and the job could not be audited, since it owed nothing.

**Cause.** The alarms are new, and such a failure ended only with a passing audit.

**Fix.** It also ends once the shard has no blank, and has since been VERIFIED with rows, or had its blank withdrawn.

**Cost.** None.

**Test.** `AlarmsTest.aShardThatARestoreLeftUnaccountedHasAnAlarmUntilTheAdviceIsFollowed`.
