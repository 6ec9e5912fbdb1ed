# One refused write stopped a worker for good

**Found by** the tester of the cluster under faults (a model).

**How it showed.** The work store was full for a minute. Every later `verify` ended as `file-stops-workers`, with "Already closed", until the worker was restarted.

**Cause.** `WriteProbe` kept the refused write to repeat it. A large object is a mapped file, whose mapping ends with its task.

**Fix.** For memory outside the heap, the probe writes up to 8 MiB of zeros under another name, and deletes them. Dropping the probe would have let tasks read input again and again while the store is full.

**Cost.** A store with room for the probe but not for the object costs another read of the task's input.

**Test.** `WriteProbeTest`.
