# Where the time goes

## The question

One computer has 32 cores, and the largest real run had 96 workers. The simulated load has 1,000, but no real task, store or tail.
**On the target's number of machines, in which phases do they wait, for what, and why are the last ones last?**

The target is 256 workers of eight cores. The largest cluster on offer has 2,048 cores, which makes 253 workers and three control nodes.

After the cures: **do the tails shrink, and does a worker with fewer scans stay busy?** A tail needs machines of unequal speed, and chunks of the full size. 32 workers with an eighth of the rows and shards have both.
