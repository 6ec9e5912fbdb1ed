# Scaling out

## What there was to measure with

The plan was 32 workers and as many stores. Most requests for machines found no capacity, and the most we held was 27, for an hour.
So [the figures](../docs/scale.md) have two parts: 4 to 16 real machines, and a model with 32 real workers on four cores.

| Way to run 32 workers | Why not, or why |
|---|---|
| 32 processes that share 4 cores | The cores are the limit at every size. |
| Simulated workers | They have no reading ahead, no real drill-down and no answer to check. |
| 32 processes, each behind a 2 MB/s link | **Chosen.** The link stands for the machine, and the cores stay mostly idle. |

The model has a flaw. A worker's reads share its link, so in the first 25 s few files were complete. On a real link the same
bytes arrive within a second or two.

## The number of scans followed the data, not the cluster

A chunk was 1/256 of the bytes seen. 32 two-slot workers run 192 scans at once, so each place got fewer than three, and the last ones
left most workers idle. Three runs each, on warm workers, where the links alone need 66 s:

| Rule | Scans | Scanning | Whole job | Against 4 workers |
|---|---|---|---|---|
| 256 chunks | 536 | 77.6, 74.9, 77.0 s | 92.4, 88.7, 89.1 s | 78% |
| 16 chunks a core, from 256 to 4,096 | 1,048 | 71.5, 72.0, 71.9 s | 86.0, 86.1, 86.0 s | 82% |

With 4 workers the two rules are the same. We expected the chunks to be most of the loss, and they were a fifth of it. On real
machines the finer rule changed nothing in the efficiency runs, which had 16 cores at most.

### The finer rule was removed

It is commit `782224b`. We had reasoned that at 2 trillion rows the 4 GB bound decides under either rule, and did not run that size. That
was wrong. A listing task cuts by the bytes seen *when it was asked*, and with 1,000 workers very many are asked before much has been
seen. The last repeat of the control plane's load showed it: 356,000 scans in place of 152,000, heaps full, 11 and 12 terms of office in
two runs, and no verdict after eight minutes, when we stopped them. (Another test shared the disk for the first half of that time.) With the rule removed, the same two runs
ended in 283 and 298 s, with no needless election. Four points of efficiency on a small job are not worth that. A second
try should cut by the job's whole size, which is known only once the listing has ended. [It now does](task-sizes.md#scans).

## What is left: the drill-down

From 4 to 16 machines the scan kept 92% and the whole job 78%. Sixteen workers took 85.3 s, where a quarter of four workers' time
is 66.4 s.

| Loss | Seconds |
|---|---|
| The drill-down: 18.0 s, against a quarter of 34.3 | 9.4 |
| The scan, with its tail | 5.1 |
| Starting the client, listing and comparing | 4.4 |

A second read is one task for each chunk, and only 47 chunks held doubtful buckets, for 48 places. Splitting those tasks by file is
the next thing to try. We did not: clean shards do not wait for them, and in a job of an hour they are seconds.
[It was done later](task-sizes.md#second-reads).

## Wrong guesses

- We took the network for the likely limit. A plain download ran at 220 to 470 MB/s a machine, and a one-core worker needs 55.
- The first job, of 400 million rows, took 21 s on 16 machines, and 8 s of that does not shrink. Four times the rows should have
  hidden it, but the drill-down grew with the rows.
- Four workers took 83.7 s over that job, which against 20.8 s would be 100%. Those runs were half an hour apart, and a repeated
  cold run showed the hosts a third slower by then. We use only runs that followed each other.
