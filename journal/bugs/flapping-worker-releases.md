# A worker whose endpoint led to two copies had a shard released

**Found by** the tester of the core (a model).

**How it showed.** One worker's endpoint balanced its requests between the real store and a lagging replica. An archive file was overwritten in the real store. The leader
and the other worker both contradicted that worker's listing, and `release` still passed, in about one trial of sixty.

**Cause.** When the worker was asked about the difference, the real store answered, so the files seemed only to have changed meanwhile. Its next listing was then taken
without any confirmation, and came from the replica again.

**Fix.** That listing names its own files. Each confirming node names the same range just before and just after it, and `ViewRule.isBorneOut` compares the three.
The listing must hold all that the other node saw both times. It may hold a data file that the other saw neither time only if that is not taken for unchanged, and in the archive only if it is being written.
Otherwise the range is listed anew, and refused after eight attempts. Asking for equal sums instead would never end in a range that is written all the time.

**Cost.** The protocol has two more fields. A range that changes while it is listed is listed twice more by each confirming node. One of the archive in which data files keep
coming and going within a single listing is refused.

**Test.** `WorkerViewsTest.aWorkerWhoseEndpointGivesItsListingsToAnOlderCopyReleasesNothing`, and `ViewRuleTest.aListingIsBorneOutIfItLiesBetweenTwoOfAnotherNode` with the three after it.
`anExportThatIsStillBeingWrittenHoldsUpNoOtherShard` is the sound case.
