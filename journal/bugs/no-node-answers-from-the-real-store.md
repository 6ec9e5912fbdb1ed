# Workers on an older copy are believed while no node gets an answer from the real store

**Found by** the tester of the cluster's fixes (a model).

**How it shows.** A lone worker reads an older copy, and the real store has been down since before the leader's first look. A shard with a late source file is VERIFIED.

**Cause.** The copy is the only store that answers any node.

**Fix.** Open, since no observation tells it from a sound cluster. Take these two:

| | The worker's endpoint | The leader's endpoint |
|---|---|---|
| Faulty | An older copy | The real store, which is down |
| Sound | The real store | An address that a firewall closes to control nodes |

Give the sound cluster's store the files of the faulty one's copy. Then every node has the same settings in both, and gets the same reply to every request, so
any rule decides both alike. A job names a bucket and no server, and nothing else says which store is the real one. Refusing both would end every
cluster whose control nodes cannot reach the input, which 0.5.0 serves. Making that cluster wait was [a bug of its own](walled-leader-stalls-lone-worker.md).

The same holds for a leader that loses an input which it has seen. There a choice exists, since a sound cluster would only wait until that leader is mended or
restarted. A lone worker waits, and so do workers that the leader has contradicted. Two or more that agree, and were right at its last look, go on: otherwise one
control node's hung mount would stop them all. They pass wrongly only if they all read a copy, the real store has changed since that look, and it is down.

**Cost.** None.

**Test.** `OpenOlderCopiesTest.aLateSourceFileCountsDuringAnOutage` and `aLateSourceFileCountsDuringALaterOutage`, which are expected to fail. `WorkerViewsTest.aLeaderThatNeverReachesTheInputStallsNoLoneWorker` is the sound cluster.
