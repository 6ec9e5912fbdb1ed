# On MinIO a range could start with a gap

**Found by** a tester who followed up the leads (a model).

**How it showed.** A first listing counted 7,980 of 8,100 files, and only the second refused the shard.

**Cause.** Each range begins with `start-after`, where no earlier page tells which folders are shadowed.

**Fix.** A range first probes each folder of its bound. The check of the next range's first key now sends that range's very question.
See [Listings that are wrong each time](../listings-that-are-wrong-each-time.md).

**Wrong turns.** With a probe of three keys, the held-back key mended a gap that the real first page would have had, so
`gapBetweenRangesIsRefused` no longer saw a refusal.

**Cost.** That check fetches a full page.

**Test.** `RandomTreeListingTest`, by split ranges and by random bounds.
