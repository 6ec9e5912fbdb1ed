# Bundles at once exhausted the leader's heap

**Found by** the fixer of the cluster (a model), from a lead of a review.

**How it showed.** A job had a shard map of 40 MB. Eight exports at once ended a leader with a heap of 600 MB, and the same eight passed one by one. A single export ended it with a map of 130 MB, and passed with one of 100 MB.

**Cause.** An export holds the map several times over, and an operator's requests had no bound.

**Fix.** The leader makes one export at a time. A reply of over 16 MB keeps its turn until it is sent. A node that only passes the request on takes no turn, since two such nodes could wait for each other.

An export is refused if its map exceeds a fifth of the heap, which the reply alone would fill. The message names the heap to give.

**Left.** A map of just under a fifth can still be too much beside other large jobs. A lower limit would refuse bundles that succeed, and a bundle is the only backup.

**Cost.** A bundle waits for those before it, and after three minutes is told to try again.

**Test.** `ApiServerTest#exportsTakeTurnsAndHoldUpNothingElse` and `FullClusterTest`.
