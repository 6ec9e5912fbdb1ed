# An archive that keeps taking writes

## The problem

Any archive change voided every shard, so a backfill of another shard ended each `verify` with "files keep changing".

## The design

A listing counts only once its new files have been read. It then gives each shard a digest of the paths, versions and SHA-256s of the files that hold its
compared rows, and a verdict carries that digest. The ledger takes a verdict only if it equals the last one read, and voids it when a later one differs.

I first meant to raise a shard's generation whenever that digest changed, as the listing's digest does. But then the first listing of a run must read the whole
archive before anything else starts, with no progress shown and the sources waiting. With the digest in the verdict, a round reads both sides together, and only
the listing before a commit or a check reads what is new.

A late file that is no table is recorded on the job, and clients see every shard REFUSED while it lasts. Storing refusals would have ended the verdicts.

## What went wrong

| Found by | Fault | Cure |
|---|---|---|
| Simulation, 10 of 400 seeds in all | A check's listing began before a round had recorded its chunks, cut the same files otherwise, and read them twice | Every listing records its chunks before the next begins |
| Simulation, 1 of 3,000 | A sweep took the objects of a concurrent check's scan for dead | Sweeps run between listings |
| Simulation, 1 of 800 | A scan was forgotten again after a check had made it anew | It is forgotten once |
| Oracle, 1 of 3,000 | "The archive has an equal copy" went stale, since that copy lies in another shard's files | Such a MISMATCH is bound to all shards' files |
| Fault checker | A file compacted before its second read left a refusal, since no generation rose | The shard takes another round |
| Command line | **A wrong pass:** two Parquet files end to end were read as one, with a fault that is only deferred so that audits can go on, and I looked only at hard faults | Deferred faults stop every check too |
| The load below | Evidence grew 57 MB a round for 1.8 MB of late files: each late file rewrote its chunk's page | Those pages are scratch, as no manifest names them |

The simulation's rule that no scan is redone now excuses a scan of which a later read has failed or differed, since such a file must count as unread.

## Figures

`scripts/live-archive-load DIR 100000 6`: 3 control nodes and 2 workers on one shared, overloaded machine, local files, a wave of 5 of 10 shards, and 100 late files
a second to another shard. Seconds include the client's start.

| | `verify` | `certificate` | `release` |
|---|---|---|---|
| Quiet, median of 6 (range) | 2.2 (1.6 to 3.9) | 1.9 (1.6 to 3.4) | 2.1 (1.7 to 3.8) |
| Written, median of 6 (range) | 2.7 (2.3 to 3.3) | 2.3 (2.0 to 2.6) | 2.4 (2.2 to 3.0) |

Every command succeeded, and 10.4 MB were read for the 11.0 MB that had been added by the end. With the pages in scratch, a second run (`50000 3`) added no evidence
in three written rounds, and about 2 MB of scratch a round after a first step from 37 to 120 MB. That script has since been replaced, and [a million files](live-archive-load.md) showed a miss that these figures hid.

## A check between a run's listing and its round

A fault run (seed 801) counted five scans where three were called for, the last of them of a whole chunk. The run had listed a chunk, a check then listed it with one more file, and the check's
scan replaced the run's. The round, still on its own listing, scanned the older chunk again, inheriting backwards, which dropped the check's scan. Tidying removed the older one, and none was left.

Keeping both scans in the ledger was rejected: a read that is later contradicted would survive in the other one. Keeping the last scan during tidying would have cut the cost, but not the repeat. A listing
now carries the scans that it made, so the round behaves as if it had asked before the check. Our first test put the check inside the round, and showed nothing; `LiveArchiveTest` holds the round back instead.
