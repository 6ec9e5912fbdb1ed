# A new leader raised a false rollback alarm after an upgrade

**Found by** reading, and then tried on real processes. Only a cluster of the first builds of format 12 could show it, and no release is one.

**How it showed.** Three nodes of `1bc0cf70` released 600 shards, and were upgraded to `4733ff5c`. At the first change of leader, `status` exited with 3, and all 600 verdicts were void.
The nodes had taken one snapshot at the entries 91, 91 and 90. Their last ones happened to agree, so we deleted one node's, as if it had been stopped before it could publish that. In two runs without that step, all nodes began alike and raised no alarm.

**Cause.** Those builds kept no [timeline](../client-checkpoints.md#other-places-and-lost-voids). Each upgraded node began one at its own snapshot, and linked the entries that it replayed. A checkpoint from one leader then fitted no other.
Entries of 0.8.0 get no links, so its clusters all begin at the same entry.

| Option | Outcome |
|---|---|
| Link only entries with a new mark | The checkpoints that `4733ff5c` has issued would show a rollback, or would have to be ignored. |
| **The first leader commits its own timeline** | Chosen. A cluster whose nodes agree keeps its links, so every checkpoint stays valid. |

**Fix.** Before it issues a checkpoint, a cluster's leader commits `AlignTimeline`, unless the ledger has had one. The same trial then raised no alarm, and nor did a cluster of 0.8.0.

**Cost.** One entry in the life of a cluster.

**Tests.** `LineageTest.aNodeWhoseSnapshotHadNoTimelineTakesTheLeaders`. `LaterFieldsTest` opens a ledger, a checkpoint and documents with the fields that format 12 has gained since its first fixture.
