# A worker with a wrong endpoint voided every verdict

**Found by** the tester of the stores (a model).

**How it showed.** A check said that files were removed, though none had changed.

**Cause.** An absent source bucket was recorded as an empty listing, on one worker's word.

**Fix.** [The nodes' views are compared](../comparing-views.md), and that worker gets none of the job's tasks.

**Cost.** See that page.

**Test.** `WorkerViewsTest.aWorkerThatJoinsWithoutTheStoreVoidsNothing`.
