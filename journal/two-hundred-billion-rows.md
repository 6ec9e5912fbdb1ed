# Verifying 200 billion rows for real

## The problem

Every figure for the target had been extrapolated from 1/5,000 of its bytes. A tenth of it is 60 TB, and no machine at hand had more than 24 GB free.

## Making the data

| Option | Outcome |
|---|---|
| Generate each object on request | Compressing costs ten times what verifying does. Not built. |
| Patch the workspace column of templates | Not enough by itself: the largest workspace has 2.9 billion rows, and would repeat its keys. |
| **Patch workspace and revision, in squares of 32 by 32 cells** | Chosen. An archive file is a column of the square, and a source file is a row, sorted by time. So each source file mixes 32 workspaces and no file has a twin on the other side, which is what makes finding a bad row hard. Both columns are uncompressed dictionaries at the file's start, so a patch is a few kilobytes. |

The store is Python. Its TLS is OpenSSL's, and it sends the file's tail from a mapping, so it cost 1.2 CPU s a GB. It gives a CRC-32 for each patched
object without reading it, since a CRC is affine in its start value. The first templates, of the benchmark's wide table, stored a row in 192 bytes. The
target's is 150, so a part of the payload was made repetitive, which gave 157.

The work store had to be real: 1.86 TB on machines of 24 GB, hence 120 of them. They were 28% busy.

## The runs

| Commit | Rows | Workers | Seconds | Read / stored | Scratch, B a row | Answer |
|---|---|---|---|---|---|---|
| `5f3a5d5`, before reading once, on one machine | 22 million | 1 | 33 | 1.69 | 17.5 | Exact |
| `1ceb1ae` | 264 million | 4 | | | | **Refused**, see below |
| `5b59813` | 264 million | 4 | 59 | 1.018 | 10.7 | Exact |
| `5b59813` | 2.07 billion | 4 | 328 | 1.018 | 10.4 | Exact |
| The same, with the leader killed and the throttle | 2.07 billion | 4 | 388 | 1.018 | 10.3 | Exact |
| `33590c2` | 264 million | 4 | 53 | 1.018 | 10.1 | Exact |
| **`33590c2`, with all faults** | **199.7 billion** | **96** | **1,306** | **1.031** | **9.30** | **Exact: 140,350 keys** |

The rehearsals had 192 bytes a row. The full run was made once, since it cost 500 core-hours, and it is not of that version's last commit: later commits
changed rules for released shards, tuned decoders, and fixed what it showed.

| Goal | Result | Met |
|---|---|---|
| Exactly the right answer | Yes | Yes |
| The last tenth as fast as the second | 83 s against 101, but the second is source and the last archive. Within the source: 115, 101, 114, 115, 108. Within the archive: 83, 83, 83. | Yes |
| 1 GB resident a core | 0.78 | Yes |
| Cores 90% busy over the whole job, apart from the faults | 95% in the scan, but the 220 s after it were mostly idle: about 80% in all | **No** |
| Scratch at most 10 bytes a row; reads at most 1.05 | 9.30; 1.031 | Yes |
| Faults cost at most 5% beyond the lost capacity | From the faults at 636 s, 120 s at the allowed 6,090 files a second and the rest at the 87 workers' 14,594 give a scan that ends at 1,048 s. It ended at 1,078 s, its usual tail included: 2.3% of the job. | Yes |
| 2 trillion rows in 45 minutes on 256 workers | 55 minutes by extrapolation | **No** |

The workers used 568,511 CPU s. The nine that were killed took their counts with them, so 36,000 were added for them, at the others' rate. The test
stores used 77,583, the routers 14,521, SeaweedFS 41,059, and the two surviving control nodes 556.

## What the runs found

- **A probe above a side's top folder ignored that side's profile,** and went to the default endpoint. No test had two endpoints. Fixed in `561b60b`.
- **Each second read fetched its scan's whole index.** At a hundredth that was 27 of 328 s. With few keys it now fetches only their parts. With 1,000 keys a
  shard it still reads every index: 1.75 TB in 80 s.
- **The drill-down's first 55 s showed 0.3 GB/s and finished no task.** Two guesses were wrong or unproved: that every task fetched the same list of wanted keys (a
  worker loads it once), and that large reads in flight hid the progress. The counters show one `FindClusters` task, which reads one shard's whole index
  of about that size, and for which all shards wait. It is now skipped where a table names nearly all its keys. That has not been run at this size.
- **One shard's difference table failed to decode,** as about 1 in 300 does at 1,000 keys. Its second read by bucket took the last 55 s, on a nearly idle fleet.
- **The time left was wrong for the first five minutes:** 32 minutes when 15 remained, since it counted finished scans only, and a scan takes three minutes.
- With a control node dead, `status` took up to 8 s during a rehearsal's drill-down. Each reply then waits for a mark in the work store, which was saturated.
- A new leader needed 36 s for its listing, against 16 on idle workers. The workers went on with their scans meanwhile, and one report came late.

## Not done

The comparison with 0.3.0 on 7 million directories, and the efficiency of just-started workers from 4 to 32 machines, were not run.

## A twentieth, on 0.5.0

The budget did not allow the full run again. `938504f` ran 10,049,552,384 rows in 35,000 workspaces on 10 workers and 6 stores, three of which also held the control nodes, with
`--faults 70`. It gave exactly the 7,608 expected keys in 507 s: 26 of listing, 234 of scanning, 24 for the new leader's listing, 189 more of scanning, 7 to compare and 23 to name the keys. The tenths took 83,
62, 28, 50, 31, 60, 72, 29, 33 and 25 s. The nine surviving workers used 23,856 CPU s, and we added 1,650 for the killed one. The machines were 77% busy over the whole job, the dead one included.

It has 51 bad rows a shard, not 1,000, so it does not show whether the long drill-down of the full run is cured.

The full run's tenths, which the manual gave before, were 115, 101, 114, 115 and 108 s for the source, 121 and 129 under the faults, and 83, 83 and 83 for the archive. While throttled it read 98% of what the store allowed.

`scripts/control-plane-load` ran on the same commit. Its default is 3 damaged shards, and we forgot to turn that off, so there is no clean run to hold the 444 s of the fully damaged one against.
Its limit of 50 ms for the 99th percentile of `status` was missed in both runs, by 5.9 and 10.8 s, with everything on 8 cores. We did not show that the shared cores are the cause.
