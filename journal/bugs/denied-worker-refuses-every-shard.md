# One worker without rights refused every shard

**Found by** the tester of the core (a model).

**How it showed.** Whenever it drew a listing, the run ended, though two sound workers stood by.

**Cause.** The first worker's refusal of a listing was final.

**Fix.** [The nodes' views are compared](../comparing-views.md), and that worker gets none of the job's tasks. A refused listing has the views compared again, and is repeated if that excludes a worker.

**Cost.** A refused listing in a cluster takes one more round trip.

**Test.** `WorkerViewsTest.aWorkerThatIsDeniedTheListingRefusesNothing`.
