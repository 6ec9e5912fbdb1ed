# Abandoned `manifest` commands block `status`

**Found by** the tester of the cluster under faults (a model).

**How it showed.** The work store hung, and eight `manifest` commands were started and killed. `status` under that credential then exited with 3 for 118 s.

**Cause.** A credential had eight permits for all its reads. A read of a manifest held one through all its attempts on the store, even after its caller had gone.

**Fix.** Reads of manifests have eight permits of their own. They, `export` and `import-node` also end with a 503 after three minutes, since a mount that hangs never gives up.

**Cost.** A credential can have 16 reads under way.

**Test.** `StalledExchangesTest.aReadIsAnsweredBesideAbandonedReadsOfManifests`. No test waits for the three minutes.
