# A refused restore left no trace of the bundle's releases

**Found by** the third tester of the operator's tools (a model).

**How it showed.** After a lost state, a wave was released in a new one, and `restore` then refused the bundle for its other hash key. An audit of all shards passed
the loss of the bundle's shard, and its released keys were listed as `extra` with no advice to keep them.

**Cause.** A refused command changed nothing, although this one had shown a genuine release that the ledger lacked.

**Fix.** The ledger then records that it may lack a release, which voids no verdict. The refusal names `audit --bundle` and another state as the ways on.

**Cost.** Ledger format 5. A bundle of another deployment's job of the same name marks a state for good. Two hash keys still cannot share a job.

**Test.** `UnreleasedLossesTest.aBundleThatIsRefusedStillShowsThatAReleaseIsMissing`
