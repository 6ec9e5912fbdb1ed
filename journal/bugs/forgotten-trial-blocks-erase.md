# A trial that 0.6.0 had forgotten blocked every erasure

**Found by** a tester of backups and upgrades (a model).

**How it showed.** After an upgrade, `erase` reported the loss of an obligation that no status showed, although no file had changed.

**Cause.** The forgotten certificate has no digest, so an erasure could never find it.

**Fix.** An erasure passes over a forgotten job's obligation without a digest, from which it could subtract nothing.

**Cost.** None.

**Test.** `ErasureJobsTest.aTrialThatAnEarlierVersionHasForgottenBlocksNothing`.
