# A worker on a stale copy outran the one that should check it

**Found by** the developer of the stores (a model), from the scheduler's code.

**How it showed.** The gate gave its listing to a second worker, whose store took six seconds. After two, the first worker got a straggler's copy, finished at once, and the shard was released without its late file.

**Cause.** A task avoided a worker only until it was a straggler.

**Fix.** If one worker alone has seen a range after the gate's listings, the gate lists once more, and bars that worker from the range. The bar holds for copies too, while another worker may take the task.

**What failed.** We first refused the gate if the other worker never answered. `WorkerPlacesTest.aWorkerWhoseMountHangsHoldsNobodyUp` then failed, rightly: a sound worker beside a hung one gives the leader the very same answers. So the bar lapses after 20 s without progress. A worker that hangs then counts as one that is gone, and a lone worker is believed. So it is if the other has not said within 3 s where it finds the job's folders.

**The second attempt.** The two cases differ in what the place can mean. The hung worker has a mount, where one name leads to one store. Only on an S3 other than Amazon's can one name lead to two, which is why the gate lists three times there.
So there the gate now fails as an outage if the bar lapses while another worker is still connected and may run the job. The listing itself goes on for those who permit no deletion.
On a real cluster, one URL led the first worker to a copy without a late file, and answered the second with 503. Before the fix, `release` printed the source. After it, `release` exited with 3, found the shard void once the store was back, and released the other shard.

**A gap.** A tester of the fix (a model) restarted the sound worker during the outage, with the script `stale_worker_beside_restarted_one`. A process that has never reached its store gives up, and so does one whose outage lasts. That worker was set aside, no longer counted, and the stale one released.
A worker that has given up on a store now counts until it is admitted anew. So does one whose clock or certificates are wrong, since it reports the same code.

**What stays open.** A lone worker is still believed if the other has died, has been paused for over 5 s, is set aside because its keys or its listings are rejected, or has not yet said where it is. So it is on a mount or on Amazon.
Remembering a worker that has gone would let each dead one stop every gate, and the leader cannot tell it from one that was retired. The leader could list in its place, but no work that grows with the input may go through it, and an outage of the real store silences it too.

**Cost.** While one of only two workers hangs, each step of that one listing waits 20 s. On an S3 other than Amazon's, a sound worker then releases nothing until the other is mended or stopped, or a third joins.

**Tests.** `RepeatedListingsTest.norDoesOneThatIsFasterThanTheRealStore` and `norOneWhoseOnlyPeerGetsNoAnswerFromTheRealStore`. `norOneWhoseOnlyPeerIsGone` is expected to fail.
