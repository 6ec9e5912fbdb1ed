# An erasure before any gate could not be backed up

**Found by** a tester (a model).

**How it showed.** `bundle` refused a job that had an erasure but no obligation. After a loss of the ledger, the erased rows came back and were VERIFIED.

**Cause.** `bundle` and `restore` took a job without obligations for an empty one.

**Fix.** Both ask `JobExport.holdsNothing`, which counts acts too. Every list belongs to an act.

**Cost.** None.

**Test.** `WrittenBundleTest.anErasureBeforeAnyGateOutlastsTheLedger`.
