# Dying workers, and 2,000 shards, on many machines

## The questions

One machine cannot answer these. Its workers share their cores, so a dead one's go to the others, its chunks are small, and its work store is one process.

1. **Has the drill-down's tail gone,** now that it reads ahead and uses a locator? It was [45 to 87 s](where-the-time-goes.md#what-stands-in-the-way-now), and needs shards of over 134 million rows and stores of unequal speed.
2. **Does a job on workers that live ten minutes on average take at most 15% longer** than an undisturbed one, with and without SIGTERM?
3. **Does the work store hold an audit of 2,000 shards,** where each archive chunk has rows of hundreds of them?

32 workers of eight cores are the smallest cluster that gives chunks of the full size, some twenty deaths in a run, and a work store of many servers. All runs use the same machines, since hosts differ.
