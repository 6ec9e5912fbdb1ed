# An unfinished export stayed VERIFIED if an earlier version had released it

**Found by** the second tester of the operator's tools (a model).

**How it showed.** 0.5.0 had released an export with a batch that lacked `_SUCCESS`. Nothing was deleted, and the shard stayed VERIFIED after the upgrade.

**Cause.** The listing's refusals were ignored for a released shard, since a later wave's markers are ordinary.

**Fix.** A batch of the shard that lacks its `_SUCCESS` counts while all released files are there, until today's reader has given the shard a VERIFIED without objection.

**Wrong turns.** Every refusal of the listing was counted at first. `OldVerdictTest` showed that a later wave's `_temporary` then refuses a sound release.

**Cost.** None.

**Test.** `ReleasedBatchTest`.
