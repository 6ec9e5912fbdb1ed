# An erasure without its values closed over a checked late row

**Found by** the random operator (a model wrote its oracle), with seed 45295.

**How it showed.** A late row of a tenant that was being erased passed a check, and its export stayed. The erasure lost its values. A further top-up closed the erasure although that row was still there, and audits passed it from then on.

**Cause.** The new verdict had the row among its later ones, and added those to the erasure's remainder. It was recorded only as that remainder's heir, so it seemed to show that no selected row was left.

**Fix.** A top-up during an erasure also looks for the whole rows of each certificate and check. If it holds them, it is their heir, and gets no remainder from its base while the values are lost. The first half alone did not do.

**Cost.** Such a top-up may read its shard again for each certificate or check. The false pass has become a false alarm, which stays open: if the row is then erased without a repeat of `erase`, the audit reports a loss.

**Test.** `RandomOperatorMovesTest.anErasureWithoutItsValuesStaysOpenWhileACheckedLateRowIsLeft`, and the expected failure after it.
