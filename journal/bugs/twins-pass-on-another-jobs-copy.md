# Late twins passed on the copy that another job owed

**Found by** the builder of `unique: false` (a model), by reading. No release had it.

**How it showed.** One job had certified a row, and its source was deleted. An equal row was then VERIFIED and released under another job, although the archive had one copy. The same happened
if the second verdict came before the first job's gate, if both jobs had releases, as after a migration, if a restore had lost the first job's release, or if the archive had got another name.

**Cause.** The test looked only at releases, only at the name of their home, only until the shard had a release itself, and only when a verdict was made.

**Fix.** `SharedCopyRule` holds each verdict, and each gate, against every open obligation of the other jobs. See [the design](../tables-without-a-unique-key.md#several-jobs-on-one-archive).

**Test.** `SharedCopiesTest`, and `RepeatingKeysTablesTest.anotherJobDoesNotLicenseTwinsOnTheReleasedExport`.
