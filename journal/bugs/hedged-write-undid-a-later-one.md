# A hedged write undid a later one

**Found by** CI, once, in `SeaweedFsStoreTest`. No release had it.

**How it showed.** A key was written three times. Listings showed its third content, and a moment later its first.

**Cause.** Every write that needs no sync was hedged. That suits scratch, which is named by its content, but `generate` and the tests also skip the sync for names that get other content.
The key's first write was the bucket's first, for which SeaweedFS must make a volume. It presumably took over a second, and the copy that lost landed last. That was inferred, since no log showed the requests.

**Fix.** A write is hedged only if its caller says `REPEATABLE`, and only `Scratch` does.

**Test.** `HedgedStoreTest.onlyAWriteThatMayLandLateIsHedged`.
