# The page showed a shard that the gate refuses as ordinary

**Found by** a tester who tried the status page in a browser (a model).

**How it showed.** A released shard's archive file lay in a folder that contradicted its rows, and the overview said "VERIFIED,
released".

**Cause.** The overview ignored the objection of a VERIFIED.

**Fix.** Such a shard has a kind of cell of its own, and its cause is listed.

**Cost.** None.

**Test.** `StatusPageOnClusterTest.aReleasedShardThatTheGateRefusesIsNotShownAsOrdinary`.
