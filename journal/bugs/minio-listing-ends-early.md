# On MinIO a listing could end after two pages

**Found by** the tester of the stores (a model).

**How it showed.** With 1,065 files in `2024-backfill/`, a shard was VERIFIED with 1,999 of 2,500 rows.

**Cause.** The sibling folder used up the whole page, MinIO claimed the end, and the cursor confirmed that by the same request.

**Fix.** No page starts inside a shadowed folder unless that folder is its prefix. See [Listings that are wrong each
time](../listings-that-are-wrong-each-time.md).

**Test.** `RandomTreeListingTest`.
