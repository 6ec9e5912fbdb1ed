# A late row's certificate is not found again during an erasure (open)

**Found by** a tester (a model), with the script `audit_unaccounted_mid_erasure`.

**How it showed.** During an open erasure a late row was certified. One selected row went, a second late row was released with the first, and the archive was compacted. Every audit was then `unaccounted`, although no row was lost.

**Cause.** By reading: the first top-up rests on the whole release, and the second on its remainder. Unchanged source files prove an earlier top-up only if both have the same rest, and no pick of the archive gives the certificate's remainder.

**Fix.** None has been tried, since it would let a further kind of evidence prove an obligation. The release holds the certified rows, so withdrawing the certificate loses none.

**Test.** `OpenErasureRefusalsTest.aCertifiedLateRowOutlastsAnErasureThatBeginsAfterIt`, which is expected to fail.
