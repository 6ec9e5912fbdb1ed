# One shard of a billion unsorted rows

## The question

Does anything grow with a shard's size? The test is the worst case for the bucket layout: source rows shuffled across files, half
of all rows in one workspace, and one key duplicated on both sides, which no digest shows. [The figures](../docs/scale.md) are for
100 million and a billion rows under a 2 GB heap. Nothing had to change: in the first runs ten times the rows took 7.7 and 7.9 times as long on 8
cores, and the answer was exact in all six. At `0fdc21d`, with seed 1, a billion rows took 105 and 107 s. [Smaller second reads](task-sizes.md#what-it-cost) later slowed that case.

## What it showed

- **One bad key reads an unsorted source twice.** The duplicate makes one bucket doubtful, and every shuffled file has rows in every
  bucket. The run read 94.3 GB of 53.1 GB stored, and the drill-down took 51 of 141 seconds. The archive was read again only for
  0.4 GB. A file number in each fingerprint would not cure it, since the join must reproduce the whole bucket's digest before it
  is believed. We left it: the cost is one more read of a damaged shard's source, 1/300 of the input for each such shard of 150.
- **The heap is shared among tasks, not sized by the data.** The same 486 scans served both sizes. With 8 cores the most in use
  after a collection rose from 341 to 999 MB, as tasks filled their budgets, which together are half the heap.
- **32 cores on 2 GB is the edge.** That is a sixteenth of the memory that a worker should have. It finished with no full
  collection, but with up to 1,984 MB in use after a young one, and took 1.4 times the CPU. We did not find out how much of that was
  live.
