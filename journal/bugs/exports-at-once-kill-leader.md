# Bundles at once exhausted the leader's heap

**Found by** the fixer of the cluster (a model), from a lead of a review.

**How it showed.** A job had a shard map of 40 MB. Eight exports at once ended a leader with a heap of 600 MB, and the same eight passed one by one.

**Cause.** An export holds the map several times over, and an operator's requests had no bound.

**Fix.** The leader makes one export at a time. A reply of over 16 MB keeps its turn until it is sent. A node that only passes the request on takes no turn, since two such nodes could wait for each other.

**Left.** One export still needs a heap of about eight times its map, and [only a map of over 190 MiB](large-map-on-a-cluster.md) is held to that when it is handed in.

**Cost.** A bundle waits for those before it, and after three minutes is told to try again.

**Test.** `ApiServerTest#exportsTakeTurnsAndHoldUpNothingElse`.
