# A worker on an older copy of a bucket outvoted the sound ones

**Found by** the tester who checked a record against the promises after the fixes (a model).

**How it showed.** One worker of three had the endpoint of an older copy. When the real archive lost its first file, both sound workers were set aside, and `release` printed the source.

**Cause.** The new comparison of views believed any node that saw a file, since a failed mount only hides files. An older copy shows files that are gone.

**Fix.** Nodes that see the same folder, and lack no mount, vote on the file, as [comparing views](../comparing-views.md) describes. A first fix believed neither
side, so that one such worker had the whole job refused.

**Cost.** Without a clear majority, as with two workers of which one still sees a deleted file, the job is refused until one of them is mended or stopped.

**Test.** `ViewRuleTest.aWorkerThatStillSeesADeletedFileIsOutvotedByMoreWorkers`, and `WorkerViewsTest.aWorkerThatStillSeesALostArchiveFileIsOutvotedAtTheGate`.
