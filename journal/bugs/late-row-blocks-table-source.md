# A late row behind a stopped script could not be topped up

**Found by** a tester (a model).

**How it showed.** With the table as the source, the manual's way on ended in REFUSED.

**Cause.** A top-up's later rows were those of changed slices, and that slice also held released rows.

**Fix.** The later rows may also be what the archive has beyond the release, if the table's other rows are a tail of its slices. No key may repeat in the archive.

**Cost.** Such a top-up joins all of the shard's keys. After an erasure, the late rows must still be exported alone.

**Test.** `StoppedScriptTest#aLateRowAmongTheReleasedOnesIsATopUp`
