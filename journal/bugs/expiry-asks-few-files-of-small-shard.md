# In a large archive, not even a small shard's files were all asked

**Found by** the tester of the stores (a model).

**How it showed.** Of 300 files, 171 were asked, and the shard was released although the others expired.

**Cause.** Each task had an equal share of the sample, but a shard's files can all lie on one task's pages.

**Fix.** There is no sample any more: see [that bug](k08-expiry-sampled.md).

**Test.** `LastingArchiveTest`.
