# A drill-down's first lookups and first join were made twice

**Found by** a tester (a model), who asked why `ControlPlaneLoadTest` needed a higher limit. That load has one damaged shard, yet it ran two tasks of lookups and two joins.

**Cause.** The first task of a kind gets a copy after 2 s. A thousand small reads take about as long, at 64 a round and 100 ms a round. So the copy began just as the task ended, and repeated all of its requests.

**Fix.** Those two kinds of task also get twice the time of their rounds, up to a minute in all. One of few reads is copied as soon as before. The load's run made 36,160 requests to the work store, and now makes 34,279.
More lookups at once would have cost connections, and the copy would still have hung on a few tenths of a second.

**Test.** `StragglerDetectorTest.theFirstTaskOfManySmallReadsIsGivenTheirTime`, and the load test's former limit.
