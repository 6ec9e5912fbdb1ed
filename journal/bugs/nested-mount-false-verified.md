# A worker without a nested mount passed a shard

**Found by** a tester who followed up the leads (a model).

**How it showed.** A shard was VERIFIED and released with 3 of its 6 source rows.

**Cause.** One worker's listing was believed, and it saw only an empty mount point.

**Fix.** [The nodes' views are compared](../comparing-views.md), and that worker gets none of the job's tasks.

**Cost.** See that page.

**Test.** `WorkerViewsTest.aWorkerThatLacksAMountInsideASourceTakesNoPart`, `ViewRuleTest`.
