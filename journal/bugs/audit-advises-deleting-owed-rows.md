# An audit advised deleting the only copy of released rows

**Found by** a tester (a model) who read the fixes for outdated digests.

**How it showed.** An erased tenant was exported again, and released as a top-up. The next audit failed, and said to delete those rows again.

**Cause.** The top-up had the digest of the outdated release, and no verdict could admit such a digest. The gate did not ask, so it recorded an obligation that no audit passed.

**Fix.** A top-up of a new export admits its digest. The gate refuses any other verdict on outdated rows, unless it repeats a release. The audit no longer advises a deletion by itself,
since another job may owe the rows too. It asks for an acceptance and a new erasure, which looks at every job.

**Cost.** Removing erased rows that came back takes two more commands.

**Test.** `OutdatedRowsTest.erasedRowsThatAreExportedAnewAreOwedOnceTheyAreAccepted` and `anExportThatWasKeptAdmitsNoErasedRowAgain`.
