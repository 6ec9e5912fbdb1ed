# A release of 0.3.0 with Hive's NULL folder in its key could not be audited

**Found by** the tester of the operator's tools (a model).

**How it showed.** 0.3.0 released a shard whose archive has `region=__HIVE_DEFAULT_PARTITION__/`, with `region` in the key. `audit` refused it with `null-key`.

**Cause.** 0.3.0 read that folder's name as text. Today's scan refused the file before reading it.

**Fix.** Where the key column can hold that text, the file is read with it, under the same fault. That refuses any new verdict on its shards, and is only an objection to a released one.

**Cost.** None.

**Test.** `ReleasesOfOldReadersTest.aReleaseWithTheNullFolderInItsKeyIsAudited`
