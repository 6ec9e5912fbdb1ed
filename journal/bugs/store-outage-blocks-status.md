# Abandoned `manifest` commands block `status`

**Found by** the tester of the cluster under faults (a model).

**How it shows.** The work store hung, and eight `manifest` commands were started and killed. `status` under that credential then exited with 3 for 118 s.

**Cause.** A credential has eight permits for all its reads. A read of a manifest holds one through all its attempts on the store, even after its caller has gone.

**Open.** No fix has been tried.

**Test.** `OpenHangsTest.aReadIsAnsweredBesideAbandonedReadsOfManifests`, which is marked as a known bug.
