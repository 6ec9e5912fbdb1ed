# SHA-256 of 16 files at once: built, and removed

SHA-256 of files runs at 1.5 GB/s, and is 8 to 16% of a run on the tables with much data. A prototype on the Vector API had reached
1.75 to 2.6 times that. `e30b15a` has it in the product, and `c938544` removes it.

## The kernel alone

GB/s on a busy Zen 5 host, from the cache and from memory. The JDK gave 1.2 to 1.6 in the same processes.

| Kernel | Cache | Memory |
|---|---|---|
| Transposing by shuffles, the schedule in a loop of its own | 1.9 | 1.8 |
| Transposing by gathers | 2.2 | 1.9 |
| **Shuffles, the schedule inside the rounds' loop** | 2.1 to 2.6 | 2.4 to 2.6 |

So it takes more than nine busy lanes to beat the JDK. Its first 128 MB ran at 0.3 GB/s, compilation included.

## Lanes are seldom full

A message cannot be split among lanes, nor handed back to the JDK halfway. So a task must hold many files of like size. This is the
time that would be left of SHA-256 with the best choice of files for each chunk, computed from the workloads' file sizes.

| Workload | Chunks of a 256th of the job | Of 128 MB |
|---|---|---|
| `wide-time`, `tiny` | 0.70, 0.72 | 0.67, 0.69 |
| `readings`, `whale`, `audit` | 0.94, 0.97, 1.0 | 0.80, 0.63, 0.59 |
| `invoices`, `blobs`, `nested`, `columns`, `pages` | 0.98 to 1.0 | 0.88 to 1.0 |

The tables on which SHA-256 weighs most have the largest files. One queue for the whole worker would not help them: 8 cores hold 9 such
files at a time, and each lane advances at only 160 MB/s.

## In the product

`wide-time`, the best case, cold on 4 cores, two profiles each. CPU seconds of about 76.

| | Reading and checksums | The same over the codecs' time | The trial's thread |
|---|---|---|---|
| The JDK | 8.3, 8.6 | 0.301, 0.300 | 0.3 |
| Lanes | 7.8, 7.6 | 0.295, 0.289 | 0.5 |

About a third of the bytes went through lanes. Scaled by the codecs' time that saves 0.2 s, and the trial alone costs as much. It
would be worth another try for a warm worker with chunks of gigabytes and files of a few megabytes, where at most 4% is to be had.

## The other try: one pool for a worker

`51dd7289` lets all 24 tasks of a worker offer each file as it arrives, and any thread advances the 16 oldest. `bc451d21` removes it. In a loop of its own, the
kernel took 0.26 s a GB against the JDK's 0.61. Its rounds took 0.22, and the same in C took 0.25, so Java is not the limit. We expected 5% of a job.

| A race on 19 million `wide` rows over TLS, warm | CPU seconds without the pool | With it | The checksums' share of the profiles |
|---|---|---|---|
| A file's owner starts a batch at 10 lanes | 52.2, 56.9 | 53.7, 57.4 | 11.0% against 12.8% |
| At 13 lanes, with steps of 4 KB and chunks of 64 MB | 56.4, 59.0 | 56.6, 59.1 | 10.4% against 10.9% |

Counters showed two causes. In the product a full batch takes 0.45 to 0.5 s a GB, a third of it for fetching 16 streams from memory. And over 40% of the bytes were needed
before their batch ended, and were hashed again alone. That second cause may have been [the starved event loops](idle-time.md#event-loops-that-get-too-little-of-a-core), which we found later.
The first alone limits the gain to about 3%.
