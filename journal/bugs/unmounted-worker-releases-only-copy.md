# A source passed as its own archive

**Found by** a tester who followed up the leads (a model).

**How it showed.** With a bind mount that one worker lacked, a shard was VERIFIED against itself, and once released.

**Cause.** The worker without the mount looked for an overlap, while another listed and read.

**Fix.** [The nodes' views are compared](../comparing-views.md), and that worker gets none of the job's tasks.

**Cost.** See that page.

**Test.** `WorkerViewsTest.aWorkerThatLacksAMountInsideASourceTakesNoPart` shows that such a worker runs no task.
