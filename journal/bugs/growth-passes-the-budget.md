# Restores, slow growth and listings at once could exhaust a leader's heap

**Found by** the fixer of memory (a model), from reading the code.

**How it showed.** Each listing was held to half the heap by itself, so three at once could take more than all of it. A live archive grew a little with each listing, which no limit counted, and so did the chunks of a restored job's audit. Restores and the copies of audits asked no limit at all.

**Cause.** [The budget](k29-jobs-fill-heap.md) spares a kept job on purpose, and nothing stood behind it.

**Fix.** A cluster has a ceiling of three quarters of the heap, for the ledger's jobs and the listings under way together. A listing is held against it each time that it has grown by a 64th of the heap, and once it is refused its room is free for the others.
At its end, a listing that has grown at all is held against the ledger alone, so that no small job fails for another's mistake. A job that has not grown is never refused. A restore or a copy that would pass the ceiling is refused before it is recorded.

**Not with `--state`.** There one command runs at a time and fails alone, and the forecast can be twice what a wide job needs. A refusal would stop audits that pass today.

**Left.** The ceiling is a forecast. It counts neither the history nor the releases that a restore adds until they are in the ledger.

**Cost.** Of two large listings that do not fit together, one gets `control-full` and must be run again. In a cluster at its ceiling, a live job passes no check until a job is forgotten or the heap is raised.

**Tests.** `FullClusterTest`, `SessionTest#aLargeListingEndsIfOthersHaveTakenItsRoom`, `#aSmallListingGoesOnBesideAnyOther` and `#slowGrowthPassesTheBudgetButNotTheCeiling`.
