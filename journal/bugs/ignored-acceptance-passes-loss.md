# An acceptance that 0.7.0 ignored left restored rows unowed

**Found by** random histories under 0.7.0, audited after an upgrade.

**How it showed.** A loss was accepted, the rows were restored, and `erase --gone` was signed again. Their next loss passed the audit.

**Cause.** 0.7.0 recorded nothing if it already passed the restored archive, by a verdict with late rows or because the shard had no release.

**Fix.** The audit refuses a shard that could have been passed so, if a later act names no obligation. See [mending at the upgrade](../mending-at-the-upgrade.md).

**Cost.** An erasure of a tenant without rows looks the same, so such a shard may need one needless acceptance.

**Test.** `FormerStoriesTest.aLossThatTheRecordsMayHideFailsUntilTheShardIsAccepted`
