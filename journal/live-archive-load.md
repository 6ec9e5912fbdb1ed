# A million files under writes

## The problem

[The first figures](live-archive.md#figures) were of 100,000 folders and of writes to one other shard, and no answer was checked. The goals ask for more: with a
million files and 100 new ones a second, each command of a wave takes at most 1.5 times its quiet time, new files cost at most 1.1 times their bytes, and 200
rounds leave only what the added files need. Nobody had watched the timer on a cluster either.

## Method

`scripts/live-archive-load speed|growth|timer DIR` replaces the script of that name that the first figures used.

- The archive has 100 shards, and two files of two rows, about 400 bytes, in each folder. The job has `archive.live` and a `range`.
- The writer renames 100 files a second into the archive. Half hold compared rows of shards 90 to 99, and half hold rows of the wave, shards 0 to 9, beyond the
  range. They are scattered over the whole listing, which is the worst case: a writer that fills one folder touches one chunk.
- Each `verify` must give the wave VERIFIED, with the known row counts and the first run's manifests. Each `release` must print exactly the wave's source files.
- The cluster has 3 control nodes and 2 workers. Files and work store lay in `/dev/shm`, with `SHARDPROOF_JAVA_OPTS=-Xmx2g`. Runs on a million files were confined to
  8 cores and the others to 4, which other programs shared: the load was 22 to 40 on 32 cores, and up to 88 late in the `growth` runs.
- Seconds include the client's start.

## Speed: missed, then narrowly met

`speed` alternates a quiet and a written round. The table gives the median seconds and their range. Every command succeeded.

| Run, in order | Archive | `verify` | `certificate` | `release` |
|---|---|---|---|---|
| `bf5e676`, 5 rounds | Quiet | 3.6 (3.3 to 4.0) | 3.1 (2.8 to 3.9) | 3.9 (3.2 to 4.6) |
| | Written | 8.9 (7.6 to 11.5) | 8.7 (7.4 to 9.5) | 7.5 (7.1 to 10.4) |
| | **Ratio** | **2.49** | **2.76** | **1.90** |
| The same with the change of `b6f09b1`, 5 rounds | Quiet | 2.8 (2.6 to 3.0) | 2.5 (2.4 to 3.1) | 2.8 (2.7 to 3.0) |
| | Written | 3.9 (3.7 to 5.5) | 3.6 (3.0 to 4.0) | 3.5 (3.2 to 4.2) |
| | **Ratio** | **1.43** | **1.46** | **1.24** |
| `bf5e676` again, 3 rounds | Quiet | 2.9 (2.8 to 3.5) | 2.8 (2.8 to 2.8) | 3.1 (2.9 to 3.2) |
| | Written | 6.8 (6.6 to 10.1) | 6.2 (6.1 to 8.2) | 7.8 (6.5 to 10.2) |
| | **Ratio** | **2.32** | **2.23** | **2.56** |

The third run was made because the machine had been calmer for the second than for the first. In the second, two of five `verify` pairs were above 1.5, at 1.96 and
1.56. So the goal is met by the medians of one run, and not by every round. The first `verify` of all shards took 19 to 23 s, with or without the change.

**The cause.** A late file costs only its own bytes of input, but its chunk's list, page and summary are written again. With 500 chunks of 2,000 files, the 800 files
that came during one command touched most of them. That also feeds itself, since a slower command leaves more late files to the next. One task then merged all
summaries, because groups were sized by bytes and these files have hardly any. Of 1,257 samples of a worker, 552 lay in scans, 401 in listings and 162 in that merge.
Within the first two, 152 lay in escaping fields that needed none.

| Option | Outcome |
|---|---|
| Chunks of 500 files for a live archive | Taken. The files written again are at most the late ones times the chunk's size. The cost is four times the chunks where files are tiny: 42,000 for 21 million. |
| Merge groups that weigh a live archive's files too | Taken. The merge becomes 16 tasks. |
| No `replace` for a field without a special character | Taken |
| Late files in chunks of their own | Not built. It would end the rewriting, but chunks would overlap, and listing relies on their order. |

The three were measured together, so their shares are not known. The first figures had hidden the miss: on a small archive the client's start is much of the time.

## Bytes

In every run `counters.bytesRead` grew by exactly the bytes that were added, a ratio of 1.00. The largest was 48,169,278 bytes over the 200 rounds below, during which
chunks outgrew their limit and were cut again.

## 200 rounds

`growth --files 20000 --rounds 200`, at `bf5e676`. The archive was **small**, since 200 rounds on a million files take about 40 minutes. Heap is the most that a control
node holds after a full collection. The ledger is one node's log and snapshots.

| Round | Files added | Heap, MB | Ledger, MB | Evidence, MB | Scratch, MB | History events |
|---|---|---|---|---|---|---|
| 0 | 887 | 36 | 0.8 | 3.97 | 51 | 120 |
| 40 | 20,705 | 38 | 5.7 | 3.97 | 83 | 120 |
| 80 | 38,719 | 46 | 12.0 | 3.97 | 110 | 120 |
| 120 | 63,171 | 43 | 11.2 | 3.97 | 153 | 120 |
| 160 | 86,740 | 53 | 20.3 | 3.97 | 188 | 120 |
| 180 | 101,219 | 40 | 8.8 | 3.97 | 209 | 120 |
| 200 | 115,139 | 46 | 13.5 | 3.97 | 229 | 120 |

Evidence and history do not grow. Heap and ledger rise and fall together, as they would with a log that snapshots cut, and the ledger's two falls ended at 11.2 and
8.8 MB. Scratch grows in a straight line with the files, by 1.6 KB each. It is measured after a `release`, so it includes the outdated objects of two listings, which the next
`verify` sweeps.

A second run of 200 rounds, with the smaller chunks, added 116,022 files. Evidence and history again stood still. In samples at every 20th round the heap was 38 to
55 MB and the ledger at most 20.9 MB, with falls to 9.3, 8.8, 9.7 and 11.5. Scratch went from 52 to 169 MB, or 1.0 KB a file.

## The timer

`timer` sets `--relist-every 2s`, and runs only `status` and `history` while it waits. It passed on 20,000 files at `bf5e676`, and on a million with the change.

| Step | Seen on a million files |
|---|---|
| The writer runs | Shards 90 to 99 became VOID, with one event each. The other 90 kept their verdicts and manifests, and had no event. |
| Five more listings under writes | No event and no evidence file. Scratch went from 767 to 770 MB. |
| Shard 20's 10,000 files are compacted into 5,000 | It alone became VOID, and `verify` passed it again. Timer and `verify` together read the 2,625,556 new bytes, and nothing else. |
| A row of shard 21 is copied into a folder of shard 22 | Shard 21 alone became VOID, and then MISMATCH. |

I first expected no new evidence at all, and the check failed on 11 files. Naming the file behind a void stores manifest pages of the voided shard, once. The check now
begins after the voids.

## Not measured

S3, several machines, files of a real size, and 200 rounds on a million files.

## The figures that the manual gave

`scripts/live-archive-load speed DIR` adds 100 files a second to an archive of a million tiny files, and checks every answer. With 0.4.0 on a local cluster with
8 shared cores and the files in memory, `verify`, `certificate` and `release` of ten shards took 3.9, 3.6 and 3.5 s. That is 1.43, 1.46 and 1.24 times
as long as without writes. These are medians of five alternating rounds, and the worst pair was 1.96. Only the new files' bytes were read.

`growth` in place of `speed` added 116,000 files to an archive of 20,000 in 200 rounds. Evidence and history did not grow, the ledger stayed under
21 MB, and scratch grew by 1.0 KB a file.
