# Fewer requests to the work store, and a linear check of keys

## The problem

In `scripts/control-plane-load --damaged 149`, the job made 4.6 million requests to the work store, which take 14 minutes at the rate of one S3 prefix. Nearly all of them are a fixed number for each scan, or for each run of
its index. A scan stored a run whenever its memory was full, about three times, and each of a shard's eight checks read every run.

## What each change gains

The full load now makes **1,976,662** requests, and its last verdict comes 60.6 s after its last scan, where it took 75. That is one run at a machine load of 100 to 280, in which the leader changed during the first listing.
The changes were run together. Each acts on its own requests, so the gains below are calculated, in this order.

| Change | Millions of requests |
|---|---|
| A scan's index is one object. Its fills wait on the worker's disk, and are sorted by block there. | −1.4 |
| A reference holds its object's size, so the index and the first blocks come in one request. Spare digests moved to the end of a summary for this. | −0.2 |
| A list of files is fetched whole. | −0.15 |
| The model had charged a merge three passes, where the code makes two. | −0.07 |
| The model had not charged for deleting lists and packs. | +0.15 |
| The largest chunk has 6 GB in place of 4. | −0.9 |

Two of them have a price, which we did not measure. The single object costs two copies of 6.6 bytes a row on the worker's disk, so it is made only for a remote work store. With larger chunks, a lost worker costs half as much again.

`ChargesTest` holds the model's packs, merges, regroupings and checks to the real tasks' requests. It does not cover scans and second reads.

| Option that lost, on paper | Why |
|---|---|
| Four checks for each shard | Each would need 22 GB of disk, and the last would outlast the archive's scans on 1,000 workers. |
| Regroup every shard's runs | It moves the 13 TB of indexes over the network twice more. |
| One object for each eighth of a scan's index | It needs no second copy, but 24 requests a scan where one object needs 14. |
| Do not inspect pages that this run has written | A wipe during the run would leave verdicts without manifests. |

Scratch now lies in 16 folders, by the first digit of each name. That helps stores which limit each directory. Amazon splits prefixes at any character, and whether it does so in time can only be measured there. So the model
still allows the whole work store only one prefix's rate. A reference without a size is from an earlier version, and is also sought in the job's own folder.

## The check of keys

A check takes at most 2 billion rows, and each read every run, so requests grew as the square of the rows. Above 16 checks, the runs are now regrouped first. Each task copies one eighth of the keys of 64 runs into a few
large runs, and each check reads only the copies of its own eighth. The judge's count of fingerprints covers the copies too.

| Rows in the shard | Checks | Requests to pack, regroup and check | For a billion rows | Without regrouping, calculated |
|---|---|---|---|---|
| 13 billion | 8 | 6,361 | 477 | The same |
| 53 billion | 32 | 31,809 | 596 | 58,000 |
| 213 billion | 128 | 107,569 | 504 | 770,000 |

These are runs of the load with `--shards 1`. No real shard of that size was checked.

Two things still grow faster than the rows. Fingerprints of 64 bits collide by the square, and settling those took 50, 928 and 14,180 requests. Each check's collisions are now settled by a task of their own. And an index can be cut into
only 256 slices, so beyond 512 billion rows each check needs more disk and more passes over it.

## Repairs

The load reads 1.016 times the stored bytes with 1,000 bad rows in every shard, each in a source file of its own. The CPU of such a run was not measured on real files.

- A scan kept the digests of a file only up to 131,072 buckets, so the repair of a file with more read its whole chunk again. The limit now follows the task's memory, which gives about 200 shards at 1 GB a core.
- In [a real run](a-whole-job-on-real-machines.md), repairing 3,409 files in 1,100 chunks wrote 13 GB of scratch, about the size of the archive's index. That index is only a filter, so its large runs now stay and go on naming files that
  are gone. They are rewritten once a chunk has more than four runs, or when a file's number could be used again. That run was not repeated.
