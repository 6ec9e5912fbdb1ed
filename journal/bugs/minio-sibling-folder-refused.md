# On MinIO a large sibling folder refused every shard

**Found by** the tester of the stores (a model).

**How it showed.** Equal sides were REFUSED with "S3's listing skipped" once `2024-backfill/` had over 1,065 files.

**Cause.** The page after the marker was empty, and each retry asked the same.

**Fix.** As for the lost files: see [Listings that are wrong each time](../listings-that-are-wrong-each-time.md).

**Test.** `RandomTreeListingTest`, which failed with this message before.
