# A whole job on real machines

## The question

On one computer, `scripts/scale-run --faults --release` took 22 million rows in four shards through a fail-over, a repair, certificates and releases. That left one question:
**with 150 shards and hundreds of thousands of files, in which steps do the workers' machines stand idle?** One computer cannot say. Its cores serve the stores, the control nodes and the workers at once, and
5 billion rows leave 50 GB of scratch, which its disk does not hold.

The smallest cluster that can lose a tenth of its workers has ten. Five more machines hold the work store, and three of those the control nodes.

## What the tool lacked

- **Every file had 32,768 rows.** Several sets of templates would have been 2.4 GB. A cell now has the product of its row's and its column's weight, so one set of 470 MB gives files of 0.3 to 26 MB on both sides.
- **No shard was clean, and nothing was signed.** Every tenth is now clean. `--release` swaps the damaged objects for sound ones, verifies, certifies and releases, and holds each answer to the estate.
- **A killed worker's CPU time was estimated.** It is now read just before the kill.

## The run

One run of `8cb30d7a`: 5.06 billion rows a side in 308,928 files and 1.58 TB, over TLS. The ten workers had 8 cores each of AMD family 25, and each also ran its test store. The leader and one worker were killed after 125 s. It cost 13 core-hours.

| | |
|---|---|
| The answer | Exactly the 3,409 damaged keys, and 15 VERIFIED shards |
| Whole job | 218 s |
| Source rows for each CPU second of the workers | 445,000 |
| Times the stored bytes fetched; scratch, bytes a row | 1.012; 9.8 |
| Workers' machines busy | 79% with the dead one, and at most 83% each |
| Largest worker, resident | 7.3 GB |
| `verify` after the repair of 3,409 files; 150 certificates; their release | 44 s; 7.6 s; 40 s |

0.5.0 had 390,000 rows on other hosts and even files, and processors differ by more than that gap, so this shows no gain by itself.

## Where the machines stood idle

| Step | Seconds | Does it grow with the job? |
|---|---|---|
| The start, until the first scans run | About 6 | No |
| The fail-over | About 3 | With its listing, which scans now overlap |
| Three last scans | 18 | No, see below |
| The drill-down, and the last listing | 17, partly busy | With the damage |

**The three scans had 4.3 GB each.** We first looked for a fault in cutting the archive's chunks, which should have 0.6 GB, and found none. Each was followed by eleven tasks, as a shard's check of keys is, so we take them for
source chunks of the killed worker. Sources are not cut finer, and such a scan takes over a minute. Here only a minute of work was left at the kill. In a job four times as large they would end long before the archive, so nothing was changed.

**The repair wrote 13 GB of scratch to read 17 GB of files,** since its 3,409 files lay in about 1,100 chunks, and each chunk's summary and index are stored anew. The work store then took no write for five seconds.
With one control node dead the leader needs it for its mark, so it handed over, and the new leader listed again. That cost about 10 of the 44 s.

**The release probably waits for HEADs.** This store is not Amazon's, so up to three workers ask about the expiry of each of 154,464 files. We did not count them.
