# A retired release's receipt was in no bundle

**Found by** a tester of 0.7.0 (a model).

**How it showed.** Once the ledger was lost, no signed receipt showed that the deletion had been permitted.

**Cause.** The export signed only the releases that a shard still lists.

**Fix.** It signs the shelved ones too, and the bundle has their documents. One that came from elsewhere without a signature gets none.

**Cost.** Two more files for each retired release.

**Test.** `EndedJobsInBundlesTest.aRetiredReleaseKeepsItsSignedReceiptThroughRestores`
