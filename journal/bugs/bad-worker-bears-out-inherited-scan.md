# A faulty worker had sound rows listed as altered, and sound files refused

**Found by** a tester (a model), in a fault run whose workers miscompute or misread for ten seconds at a time. Nothing passed wrongly.

**How it showed.** After a change of the archive, `verify` listed sound rows as `altered`, with no differing column, and refused a sound top-up. In other runs it refused sound files as `file-unstable`, and named no worker.

**Cause.** A drill-down's read avoids the worker of the scan, but no worker was noted for a scan that had inherited files, as nearly all do after the first run. So the faulty worker confirmed its own wrong hash.
And a second read that fails reports its scan as lost, which the scheduler did not pass on to another worker as it does every other failed read.

**Fix.** An inherited scan's authors are noted too, though nobody is outvoted for it. A key whose hashes differ while all its columns agree raises a dispute, which also covers authors that a new leader or run does not know.
Columns are compared by 32 bits, so the list stands once the disputes are used up. A failed second read is passed on.

**Tests.** `OutvotedWorkerTest.norAScanThatHasInheritedFiles`, `aWrongHashThatItsWorkerBearsOutNamesNoKey` and `aSecondReadThatFailsIsLeftToAnotherWorker`.
