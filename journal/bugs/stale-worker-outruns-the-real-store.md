# A worker on a stale copy outran the one that should check it

**Found by** the developer of the stores (a model), from the scheduler's code.

**How it showed.** The gate gave its listing to a second worker, whose store took six seconds. After two, the first worker got a straggler's copy, finished at once, and the shard was released without its late file.

**Cause.** A task avoided a worker only until it was a straggler.

**Fix.** If one worker alone has seen a range after the gate's listings, the gate lists once more, and bars that worker from the range. The bar holds for copies too, while another worker may take the task.

**What failed.** We first refused the gate if the other worker never answered. `WorkerPlacesTest.aWorkerWhoseMountHangsHoldsNobodyUp` then failed, rightly: a sound worker beside a hung one gives the leader the very same answers. So the bar lapses after 20 s without progress. A worker that hangs then counts as one that is gone, and a lone worker is believed. So it is if the other has not said within 3 s where it finds the job's folders.

**Cost.** While one of only two workers hangs, each step of that one listing waits 20 s.

**Test.** `RepeatedListingsTest.norDoesOneThatIsFasterThanTheRealStore`
