# A busy second worker made a sound gate exit with 3

**Found by** a tester (a model), after a hint from the author of [the second look](../counting-listers.md). This was during the work on 0.9.0.

**How it showed.** All slots of the second worker held another job's tasks for over 20 s. A second look that could not be squeezed in, such as a read of another job's home, then failed as if that worker hung.

**Cause.** The look's time limit ran from its submission, and so included its time in the queue.

**Fix.** The limit does not run while the look is queued and a worker that may take it holds a task which the leader awaits. Two more changes keep that wait finite.

- A queued task used to stop all copies of stragglers. A worker that hung in another job's task would then have held up both jobs for ever. A queued second look no longer stops them, so that task is done elsewhere, and the limit runs again.
- When a look runs out of time, the job's looks that are queued behind it fail too. Each would otherwise hang for 20 s of its own.

Waiting only while the busy worker reports progress was the other option. It would still refuse a gate beside any long task that reports none.

**Test.** `SchedulerTest#aSecondLookWaitsForAWorkerThatIsBusyWithAnotherJob`, and the two tests after it.
