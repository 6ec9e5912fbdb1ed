# No answers after a fail-over while the work store takes no writes

**Found by** the tester of the cluster under faults (a model).

**How it shows.** The work store refused writes, and the leader of three nodes was killed. `status` got no answer in 30 s.

**Cause.** With a node down, a new leader must write a high-water mark of its own term before it answers.

**Open.** Reads without that mark are [unsafe](../reads-without-marks.md). The node names the cause.

**Test.** `OpenSilencesTest.aMajorityAnswersWhileTheWorkStoreTakesNoWrites`, which is marked as a known bug.
