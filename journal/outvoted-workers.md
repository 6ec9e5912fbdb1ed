# A bad worker is named, and sound data is not blamed

Written for 0.9.0.

## The problem

Six workers verified 1.5 GB in an imitated S3, with one of them faulty.

- It flipped one bit of one row's hash, once. The shard was refused as `results-inconsistent`, and so it was by three more `verify` commands, since the wrong scan stayed in the ledger.
- It corrupted every body that it received. Between 74 and 141 sound files were refused as `file-unreadable`, and the worker was never named.

## Failed reads

The scheduler already gave a task to a second worker if the first could not reach a store, and set the first aside if the second could. That now holds for every fault of a file's bytes,
in any task. One against one is enough here, because the votes are not equal: the read that succeeds has matched a checksum or a second read.

A scan that meets a damaged file does not fail, but ends as *partial*. It is passed on too, since memory can damage bytes after their checksum. So a chunk with a file that really is damaged is read twice.

The first worker has already put the archive in doubt, as it must, since a release could pass meanwhile. I had expected the second read to end that doubt. It did not: only a round that *begins* after
a finding ends it, so the run gave the right verdicts and still no answer. A run now takes one more round for that.

At first it took that round only if every chunk still had its scan. That passed my tests, and failed on real processes. The likely cause is a finding that the bad worker sent after another's scan was kept, which drops that scan. So the round
is now taken whenever the last one has read the whole archive.

## Results that contradict each other

The leader knows that some result is wrong, but not which. `Disputes` drops results in two steps, and the next round computes them again.

1. The shard's source scans, the archive's scans in which the drill-down found rows of the shard, and all that was computed from scans.
2. If that does not help, every scan of the archive.

After that the refusal stands, and the next `verify` begins with the first step again. One worker thus heals a passing error by itself.

A scan that is done again avoids its first worker. If the two disagree, a third runs. The stored summaries cannot be compared, since they depend on the threads' order and on the worker's memory,
so a scan reports a checksum of its digests and key sums.

| Option | Why not |
|---|---|
| Redo the whole job at once | One flip would double a run of hours. |
| Blame the first worker as soon as the second differs | The second may be the bad one, and it gets a share of the repeats. |
| Let two votes of one worker outvote another | A lasting fault repeats its error, and would have the sound worker set aside. |
| Keep each result's worker in the ledger | It changes a stored format only to name a worker. A new leader still heals the shard, and merely names nobody for the old scan. |
| Redo everything that an outvoted worker has done | Its other scans have been confirmed by the other side, or will raise disputes of their own. |

A lasting error could also bear itself out: the same worker reads the row again, gets the same wrong hash, and a sound row is listed as altered. So a drill-down's read avoids the worker of the scan.

No verdict rests on a vote. New results face the same checks as the old.

## How long a worker stays aside

Thirty seconds, as for a wrong key, would bring a faulty machine back before anybody has seen its name, to waste more tasks. It stays aside for ten minutes. But a store that fails a read now and then has sound workers
outvoted too, so once a quarter of the workers are aside, further ones get thirty seconds. If all are aside, all work.

## On real processes

The same six workers, on busy cores. An undisturbed run took 75 s. Every answer was right, and no human was needed.

| Fault of one worker | Time | Reads | Named | Runs |
|---|---|---|---|---|
| One wrong hash, which fell in a source scan | 1.25; 1.21 | 1.05; 1.06 | Yes | 2 |
| 2% of its reads are corrupt | 1.12 | 1.00 | No, since its own repeats succeed | 1 |
| All its reads are corrupt | 1.21 | 1.19 | Yes | 1, after two that left the archive in doubt |

The worker that corrupts all reads was set aside only 59 s into the comparison, since a scan tries up to 64 files three times each before it gives up.

## Limits

- Only scans are voted on. A wrong merge, search or join is redone, but names nobody.
- With two workers, a lasting error in hashes is a tie. The shard may stay refused.
- A lasting error can still give a false MISMATCH if no other worker is there for the second read. So can one that changes the values themselves, if the leader or the run has changed since the scan.
  One that changes only the hashes [is noticed](bugs/bad-worker-bears-out-inherited-scan.md).
- Once every other worker is set aside for a job, the last one's word alone refuses a file.
- An audit that failed on a wrong hash was not repeated by itself. [Now it is.](second-computations.md)
