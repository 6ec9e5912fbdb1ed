# A late row behind a stopped script could not be topped up

**Found by** a tester (a model).

**How it showed.** With the table as the source, the manual's way on ended in REFUSED.

**Cause.** A top-up's later rows were those of changed slices, and that slice also held released rows.

**Fix.** The later rows may be all that the archive has beside the released ones, if the table holds just those and a tail of its released slices (`StoppedScript`).
A first attempt only subtracted the release's digest, and [passed a loss](late-rows-hide-lost-released-row.md). Now the released rows must first be found, as an audit finds them:
the rows of their earlier files, or of their keys, are read and must add up to the release (`HeldRows`). The later rows are then exactly the rows that this read has left over.

**Cost.** Such a top-up reads the shard's archive once more, and joins all its keys. Later fixes cover [an erasure](erasure-blocks-table-top-up.md) and [a compaction](compaction-strands-verified-table-top-up.md).

**Test.** `StoppedScriptTest#aLateRowAmongTheReleasedOnesIsATopUp`, and `StoppedScriptTest#lateRowsHideNoLossOfReleasedOnes`
