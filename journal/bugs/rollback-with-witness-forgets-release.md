# A rollback that takes the witness along hides a forgotten release

**Found by** a review of the fix of [an unnoticed rollback](known-k2-rollback.md) (a model).

**How it shows.** A state and the user's state directory go back together, to a time before a shard's source was first listed. That shard had been
released and deleted since. Its archive rows are then lost, and `audit` exits with 0.

**Cause.** Nothing that is left records the release, so the shard looks like one whose source is still to come.

**No fix is possible** if everything that shardproof has written goes back. We ran two histories on a real cluster of three nodes, each from the same saved disks, work store and client's state directory.

| | The lost release | Its sound twin |
|---|---|---|
| The export of shard 1 arrives on both sides. | Yes | Yes |
| It is verified and released. | Yes | No, the cluster is down. |
| Its files leave both sides. | The source is deleted, and the archive loses its rows. | The export is called off. |
| The saved folders are put back. | Yes | They never changed. |
| SHA-256 over all 97 files of the nodes, the work store, the client, the job, the source and the archive | `a8b37e34…` | `a8b37e34…` |
| `audit` | 0 | 0 |

Whatever a program decides from those bytes, it decides for both. Only the files' inodes and times differ, and a snapshot of a volume takes those back too. To doubt every start would fail each audit of the twin, and of every restarted cluster with shards still to come.

So the evidence must lie outside what goes back. In the same trial, `check` refused the certificate that the operator had saved. After `restore` of the bundle that was saved with it, `audit` exited with 1.

| Another witness | Why it is no fix |
|---|---|
| A file of each client, as for epochs | It is the witness that this case rolls back. It would help only a client whose disk outlives the rollback, and who made the lost release itself. The latest bundle covers that case, and also brings the release back. It was not built. |
| A marker in the archive or the source | shardproof only reads them, and the marker would be lost with the rows. |
| A log position in each reply | The rolled-back log reaches every position again. |

**Test.** The story `rollback_with_witness_forgets_release` in `tools/known_bugs` was expected to fail. Since no code could pass it, the case is now a limit in the manual, and the story went with its tool.
[Checkpoints](../client-checkpoints.md) cover a client whose files outlive the rollback.
