# A release of thousands of shards exhausts a very small heap

**Found by** the tester of the cluster's fixes (a model).

**How it shows.** Control nodes with a heap of 128 MB accepted and verified a job of 4,000 shards. One `verify --release` of all of them ended two leaders in turn with an `OutOfMemoryError`, and the cluster was silent.

**Cause, in part.** [The budget](k29-jobs-fill-heap.md) gives the jobs half the heap, whatever its size, and counts neither what a node needs for itself nor what a release holds while it runs. In a second run the leader's last
histogram showed 88 MB, of which 54 MB were arrays of bytes. Their owners were not traced.

**Open.** Taking a fixed amount off the budget would be a guess without that trace, and would refuse jobs that run today. Give control nodes the heap of [the systemd unit](../../docs/operations.md#systemd).

**No test.** A run takes over three minutes, and whether the leader dies depends on its collector's timing: the second run wrote no dump of an exhausted heap in the 100 s that the release was given.
