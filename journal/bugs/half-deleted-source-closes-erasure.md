# After a wipe, the rest of a released source closed an erasure (open)

**Found by** a model, as a developer, from a lead.

**How it showed.** A released source was half deleted, a late row came, and the whole work store was lost. The top-up was refused until the released files had left the source. If those files held exactly the rows of an open erasure, it passed instead, and the erasure closed with all its rows in the archive.

**Cause.** Without the manifest, released files count as later rows. They then fit the erasure's remainder as their base, and a verdict on a remainder is taken to lack the erased rows.

**Fix.** None yet. An erasure without its values should stay open while any record from before it is still found. That is untried.

**Cost.** Rows that were to be erased are owed again. No row is lost.

**Test.** `ReturnedRowsTest.theRestOfAReleasedSourceClosesNoErasure` and `norDoesItBlockATopUp`, which are expected to fail.
