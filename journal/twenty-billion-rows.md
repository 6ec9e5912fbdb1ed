# Twenty billion rows, from the job to its releases

## The question

[The rehearsal](a-whole-job-on-real-machines.md) held 445,000 rows a core-second, but its machines were only 79% busy, and its job was so short that the fail-over and the tail were a fifth of it.
**Does a whole job of 20 billion rows, with its listings, its tail and a fail-over, hold 420,000 rows a core-second on cores that are 90% busy?** One computer cannot say, since the scratch alone is 200 GB.

The smallest cluster that can lose a tenth of its workers has ten. The scratch needs the disks of 14 more machines, three of which also hold the control nodes.

The first run left a second question, which four workers and a fifth of the rows can answer: **why does a worker grow to 9 GB, and does trimming the native heap cure it?**

## The runs

Each is one run, and no run is left out. Every answer was held to the data set: the keys, the row counts, the certificates, and the released files. The leader was killed halfway in each, and in the large ones a worker too.

| | `74c7fc02` | `8b9a3645`, a fifth | **`936907b4`** |
|---|---|---|---|
| Rows a side; workers; AMD family | 20.03 billion; 10; 26 | 4.06 billion; 4; 25 | 20.03 billion; 10; 26 |
| Offending keys, all exact | 13,840 | 2,773 | 13,840 |
| Whole job; after the last scan | 790; 50 s | 402; 32 s | 744; 56 s |
| Workers' CPU seconds | 47,148 | 9,528 | 43,537 |
| **Source rows for each** | **424,800** | 426,300 | **460,000** |
| **Surviving workers' machines busy** | **94%** | 91% | **93%** |
| CPU seconds of the test stores; SeaweedFS; control nodes | 6,451; 3,357; 632 | 1,437; 797; 359 | 6,281; 3,184; 480 |
| Times the stored bytes fetched; scratch, bytes a row | 1.014; 9.5 | 1.012; 9.8 | 1.014; 9.6 |
| Largest worker, resident | 9.0 GB | 6.2 GB | 6.9 GB |
| `verify` after the repair; `certificate`; `release` | 33; 18; 110 s | 32; 10; 36 s | 34; 18; 67 s |

**So the answer is yes.** The last run is 8% faster than the first, but hosts differ by more than that, so it shows no gain by itself.

"Busy" counts all that a worker's machine does, its test store and 1% of stolen time included, and the rate counts only the worker's process. The rows are stored in 157 bytes, like the target's 150. The benchmark's take 208, and are slower.

## What they showed

- **The machines were 98 to 99% busy for the whole scan,** the fail-over included. Nearly all idle time lay in the drill-down, which read 103 GB of indexes at the 2.6 GB/s that the SeaweedFS machines gave.
- **A release spent 60 of its 110 s after it had been granted.** All machines were idle, while the client fetched the lists of files page by page. The simulated load has no client, and could not show that. `release`, `manifest` and bundles now read eight pages at once, and the same release took 67 s.
  Most of the rest is probably the three HEADs for each archive file, which a store that is not Amazon's gets.
- **Inflating gzip took half of a worker's CPU time while it read the source,** by `perf`, and SHA-256 a tenth. The JDK's profiler blamed `freeMemory` for 64%, which `perf` did not bear out.
- **Trimming the native heap gains nothing.** Workers without it peaked at 5.3 and 6.2 GB, and with it every 5 or 30 s at 5.7 and 5.6. By then, dropped input buffers were given back at once (`7096403e`).

## The estimate, step by step

This is the estimate for 2 trillion rows a side on 256 eight-core workers, as [the manual](../docs/sizing.md) gave it after that run.

| Step | Basis | Minutes |
|---|---|---|
| All of the workers' computing | 1,210 CPU hours, on cores that are 98% busy, as they were in the scans | 36.1 |
| Waiting for the first scans, and for the last | An estimate | 1.0 |
| Comparing | Simulated | 0.2 |
| Naming 1,000 bad rows in every shard | 500,000 requests to one prefix | 1.5 |
| Listing again | Simulated | 0.5 |
