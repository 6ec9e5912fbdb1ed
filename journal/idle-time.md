# Where a run's cores stand idle

## The problem

A wide run took 8.6 s, of which its CPU time explained 5.7 on 32 cores. We logged each task's start and end. This is one
run on 50 million rows after the work in [warm-up.md](warm-up.md), on a host that was slow that hour:

| Step | From | To (s) | Busy cores |
|---|---|---|---|
| JVM, command line, job file, state | 0 | 0.96 | A few |
| First listing, and its commit | 0.96 | 1.79 | 2 |
| Scans and key checks | 1.79 | 7.73 | 32 |
| Merge, seal, compare | 7.73 | 8.06 | 13 |
| Drill-down | 8.06 | 8.73 | 12 |
| Second listing | 8.73 | 8.91 | 16 |
| Commit, snapshot, tidying, exit | 8.91 | 9.26 | 1 |

We had suspected the scans' tail and the 0.3 s for which results wait to share an entry. The tail was 20 ms, and nothing
waits for those results. The time goes to a dozen steps that each run once, on cold code.

## What we changed

- **A new job's sources are scanned during the listing.** Their chunks' bounds are [committed ahead of their results](early-scans.md), so a resumed run finds
  the same scans. Later runs do not do this: only the whole listing tells which shards need reading.
- **Clean shards wait for a short drill-down**, as long as the first listing took and at most 5 s. One listing, begun after
  the last read of both, then serves both. At worst this costs as much as it can save.
- **A changed chunk is cut finer.** Its scan was the longest step of a repair: 540 to 640 ms whole, 290 in three parts and
  190 in five or six. A part is never cut again, so repairs can multiply the chunks by eight at most.
- Standing manifests are inspected beside the listing unless the run releases, a shard whose key checks are kept no longer
  stores its list of runs, and the command polls every 1/200 of the time so far, not 1/50.

The first and third together, with changes to the training and the JVM's flags, against the commit before them. Three
interleaved rounds of `benchmark.py small repair cluster` on a quiet 32-core VM, as median (range) of wall seconds:

| | Before | After |
|---|---|---|
| 50 million wide rows (six runs) | 7.01 (6.54–7.33) | 6.58 (6.36–6.79) |
| Nothing changed | 1.27 (1.21–1.28) | 1.24 (1.18–1.52) |
| One file repaired | 2.46 (2.42–2.73) | 2.32 (2.10–2.47) |
| The same, in CPU seconds | 12.5 (12.0–13.7) | 16.3 (14.4–16.3) |
| The wide rows on a local cluster | 7.91 (7.81–8.13) | 7.88 (7.41–7.98) |

## What lost

Handing back a listing's range after 1,000 files, and later 2,000, in place of 7,980 shortened the first listing from about
480 ms to 320. But chunks are sized by the bytes seen so far, so it made 1,343 of them in place of 759.

## What is left

- **A repair costs about 0.9 s more than an unchanged run**, and the goal allows 0.13. Any archive change voids every shard,
  so all 150 manifests and verdicts are written again, and the second listing alone takes 0.17 s.
- **A local cluster's extra cost is fixed**, so its share grows as scans get faster. On 4 cores and 5 million rows, each of
  two workers spent 7 CPU seconds compiling the same code, and the three control nodes 11 on cold TLS, JSON and Ratis.

## Event loops that get too little of a core

We had believed that a warm worker over TLS is idle only at a job's two ends. The kernel's own counters showed its cores 7 to 8% idle in mid-scan too, with 24 tasks on 8 cores.
Each of its two event loops needs 45% of a core, and our explanation is that the scheduler gives it a quarter beside three scans. Scans then wait for their files until so few can run that cores fall idle.

| Event loops for 8 cores | Idle in mid-scan, about | CPU seconds of the second and third job | Wall seconds |
|---|---|---|---|
| 2 | 8%, 7% | 56.1, 51.0 | 9.9, 8.9 |
| **4** | 4%, 3% | 52.4, 51.9 | 9.0, 8.7 |
| 8 | 3% | 53.8 (the second only) | 9.2 |

These are 19 million `wide` rows, in turn, on 8 reserved cores of a busy machine. Fewer loops had been chosen by races, in which other workers fill every idle core.

What is left of such a job is fixed, and we did not shorten it: the client's start, 0.25 s to the first scan, and 1.1 s after the last. That is 0.3 to 0.5 s to merge, seal and compare, 0.15 for the drill-down,
0.25 for the second listing, and 0.15 to commit and tidy.
