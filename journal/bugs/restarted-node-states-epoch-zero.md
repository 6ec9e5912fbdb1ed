# A restarted follower passed answers on under epoch 0

**Found by** a tester of recoveries (a model).

**How it showed.** In a recovered cluster, answers that had taken effect came with `Shardproof-Epoch: 0`, so clients had to refuse them.

**Cause.** A node stated its own epoch as of the request's arrival, and 0 also stood for "unknown".

**Fix.** A relayed answer carries the epoch of the leader that gave it. A leader takes its epoch again after it has waited for its election, and a node that knows no epoch states none.

**Cost.** A node that has known no leader since it started leaves the header out of its own replies.

**Test.** `ClusterClientTest.aRelayedAnswerStatesTheLeadersEpochAndANodeThatKnowsNoneStatesNone`.
