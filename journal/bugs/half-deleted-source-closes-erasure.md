# After a wipe, the rest of a released source closed an erasure

**Found by** a model, as a developer, from a lead.

**How it showed.** A released source was half deleted, a late row came, and the whole work store was lost. The top-up was refused until the released files had left the source. If those files held exactly the rows of an open erasure, it passed instead, and the erasure closed with all its rows in the archive.

**Cause.** Without the manifest, released files count as later rows. They then fit the erasure's remainder as their base, and a verdict on a remainder was taken to lack the erased rows.

**Fix.** An erasure without its values does not close on a verdict that has added rows to its remainder, unless it has taken rows from that verdict too. Looking for the release itself cannot work, since its manifest and keys went with the values.

**Cost.** If the rows had really gone before such a top-up, the erasure also stays open until it is run again.

**Still open.** Other halves of a source still block the top-up. A mount behind a file server that hides just the selected rows closes an erasure too. Both listings then equal those after the deletion, and a client cannot see the server's mounts, so no rule can tell the two apart. Audits fail once the rows are back.

**Test.** `ReturnedRowsTest.theRestOfAReleasedSourceClosesNoErasure` and `anErasureWhoseRowsHadGoneBeforeSuchATopUpClosesOnceItIsRepeated`. `norDoesItBlockATopUp` and `rowsThatAFileServerHidesCloseNoErasure` are expected to fail.
