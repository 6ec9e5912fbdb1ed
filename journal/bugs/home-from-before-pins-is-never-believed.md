# The archive of a release by 0.6.0 never counted as lasting

**Found by** the developer of restores (a model), while running an upgrade step.

**How it showed.** After the upgrade and a `verify`, another job's gate refused with `released-rows-at-risk`, because a local disk was "not known to show every lifetime". It advised that very `verify`.

**Cause.** A home from before pins has no place. The `verify` pinned the job's archive, but left the home as it was.

**Fix.** Such a home is proved at the place that its job has pinned, if the job still has that archive.

**Cost.** None.

**Test.** `RestoredHomesTest.aHomeFromBeforePinsIsProvedAtThePlaceThatItsJobHasPinnedSince`.
