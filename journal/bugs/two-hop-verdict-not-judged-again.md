# After two upgrades, a verdict escaped `verify-again`

**Found by** the tester of the operator's tools (a model).

**How it showed.** 0.5.0 released a shard that only 0.3.0 and 0.4.0 had judged.

**Cause.** A confirmation did not name its reader, so replay stamped that of the running build on it.

**Fix.** Confirmations name their reader. Old ones count as 0.4.0's, and so does every old VERIFIED of 0.5.0, since entries cannot tell the two apart
while snapshots can.

**Cost.** Every verdict needs one `verify` after this upgrade, as the stricter reader demands anyway.

**Test.** `ReplayTest`, on a state that the three releases made in turn.
