# A release of 0.3.0 with Hive's NULL folder in its key cannot be audited

**Found by** the tester of the operator's tools (a model).

**How it shows.** 0.3.0 released a shard whose archive has `region=__HIVE_DEFAULT_PARTITION__/`, with `region` in the key. `audit` now refuses it with `null-key`, though no file has changed.

**Cause.** 0.3.0 read that folder's name as text. Today's scan refuses the file before `FormerReadings` can read it in the old way.

**Open.** No fix has been tried.

**Test.** `ReleasesOfOldReadersTest.aReleaseWithTheNullFolderInItsKeyIsAudited`, which is marked as a known bug.
