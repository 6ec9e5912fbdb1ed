# On MinIO the listing threw away files that it was shown

**Found by** the tester of the stores (a model).

**How it showed.** With `2024/` beside `2024-backfill/`, a shard was VERIFIED and released with 1,965 of its 2,000 rows.

**Cause.** MinIO cut a page short and appended a later key. The next page showed the gap, but the cursor dropped all that came before
its overlap key.

**Fix.** A shadowed folder is listed by its own prefix, and the last key of a page is held back, so a key that only the next page shows
is delivered in its place. See [Listings that are wrong each time](../listings-that-are-wrong-each-time.md).

**Cost.** A few small requests at the start of each range, and two more for each shadowed folder in which a page starts.

**Test.** `RandomTreeListingTest`, and `aKeyThatOnlyTheNextPageShowsIsDeliveredInItsPlace` in `AmazonTest`.
