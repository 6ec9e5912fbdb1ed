# An empty staging folder above a local source went unseen

**Found by** a tester of the fixes for files (a model).

**How it showed.** The source was `s/day=1/{shard}`, and Spark had left only an empty `s/.spark-staging-1/`. The export counted as finished.

**Cause.** The look above a top folder went by files alone.

**Fix.** It takes the folders that it enters too.

**Cost.** None.

**Test.** A case of `ListingCheckTest.refusesWhatThePathsShow`
