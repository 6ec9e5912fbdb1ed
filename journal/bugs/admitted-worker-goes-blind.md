# A worker whose S3 endpoint went empty after its admission voided verdicts

**Found by** the tester who checked a record against the promises after the fixes (a model).

**How it showed.** In a fault run on five control nodes, one worker's endpoint began to answer with empty listings. An untouched job went VOID, and another was refused as `source-absent`. It was seen once.

**Cause.** The views of a job that lay wholly on S3 were compared only when a worker joined, to save requests.

**Fix.** They are compared before every listing, as for local folders. An endpoint that goes empty between that comparison and the listing's end is still believed.

**Cost.** See [comparing views](../comparing-views.md).

**Test.** `WorkerViewsTest.aWorkerWhoseEndpointLosesTheObjectsLaterVoidsNothing`.
