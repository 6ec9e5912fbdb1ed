# Spot workers lose little

## The problem

A scan kept nothing until it ended, and each death of a worker was charged to the tasks that it held. After two deaths a task ran alone, one file at a time, and after five its file was refused.
So workers that lived 20 s had sound files refused for all 48 shards, and with SIGTERM the job did not end. The goal was 1.3 times the undisturbed time and 1.1 times the reads with SIGTERM, and 1.8 times the time without.

## The design

**A checkpoint is a scan's own inheritance.** A scan could already take over the files of an earlier scan. Now it can stop between two files, store its summary, key index and page in scratch, and inherit from those.
The worker hands the checkpoint in and goes on under the same lease. If the worker is lost, the next one gets the furthest checkpoint with its assignment.

**On SIGTERM** a worker takes no more tasks and begins no more fetches. It parses what is in flight, makes a checkpoint, and lets its other tasks end, all within 20 s.

**Without notice,** only earlier checkpoints help. A scan is cut into parts by bytes, in two ways:

- Each time its holder goes before a checkpoint, the parts are halved.
- The leader learns how often workers die, and cuts all scans to Young's interval, the root of twice a checkpoint's cost times a worker's mean life. A fleet without deaths makes no checkpoints.
  The cost of 0.5 s is a guess, and no other was tried.

**Blame needs a surprise.** A task is suspected only if the other workers' deaths make its own losses unlikely: under 1% to run alone, and under one in a million to be refused.
A scan is refused only after three deaths in a row on one file. In a quiet fleet that still takes five deaths in all. Twenty losses without a checkpoint refuse a task whatever the cause, so that a run always ends.

## What keeps it from giving a wrong answer

- Only the scheduler keeps a checkpoint, for as long as its task is open. So a finding that overtakes the task also discards its checkpoints, and no ledger format changes.
- A checkpoint names the hash of its task, since another leader may give the same id to a task with another offer to skip files.
- It holds no skipped file and no fault. The last part decides what to skip, and reads faulty files again.
- A dispute knows all authors of a scan. None is outvoted for a scan that it shared.

## Options that lost

These were rejected on paper, and not built.

| Option | Why not |
|---|---|
| Checkpoints in the ledger | They would survive a leader too, but findings, disputes, the check against other jobs and the sweep would each need a rule for them. Losing the leader and the worker together costs no more than before. |
| Smaller chunks for a lost task | Chunks are pages of the manifest, so a bad quarter of an hour would stay in every later listing and verdict. |
| A checkpoint every so many seconds | On a slow link the read-ahead has a whole chunk in flight within seconds, and its files all arrive at the end. Parts by bytes bound what is in flight, and need no clock in the simulation. |
| Chunks of at least 128 MB | They [gain about 3%](comparing-reads.md), and only for jobs under 32 GB. The job below would have 12 chunks for 18 places, and each first death would cost eight times as much. The least size stays 16 MB. |

## Measurements

Real processes verified a generated table in an imitated S3, which answered after 20 ms and gave each worker 4 MB/s. Each one-slot worker was signalled 20 s after its start, and replaced once it had ended.
A scan took about 12 s. Everything shared four cores. Each figure is one run, over the undisturbed run of its row, and no answer was wrong.

| Fleet | Build | SIGTERM: time; reads | SIGKILL: time; reads |
|---|---|---|---|
| Six workers, 1.5 GB, two such clusters at once | Before | Unfinished at 5.7; 4.0 | 48 shards refused at 5.1; 2.4 |
| The same | After | 2.29; 1.00 | 3.09; 1.42 |
| Six workers, one cluster, beside compilations | After | 1.62; 1.00 | 2.47; 1.48 |
| Three workers, 0.75 GB | After | **1.09; 1.00** | **1.51**; 1.30 |

With six workers the cores were the limit: starting a JVM every 3.3 s kept three of the four busy. The goals are met only in the last row, where they were not.
A worker that gets SIGTERM also lives some seconds longer than before, since the scenario waits for its end. The two ways of cutting were not measured apart.

## What operators see

A lost worker used to vanish from every view after 5 s. The leader now keeps its name for ten minutes, or until a worker of that name polls. These names stand beside the list of workers and not in it, because commands take an empty list to mean that nobody can serve them.
`waiting_tasks` leaves out paused runs, so that an autoscaler starts no machines for an outage.

The time left counted every row that was read as done, so a fleet that kept losing its scans showed "0:00 left". Rows of unfinished scans now count only as far as running scans have opened files.

## What is left

- A file is never cut. If one takes longer than the 20 s of notice, its part is lost.
- A scan that has made a checkpoint keeps no tally by tenant, like one that has inherited files, so an audit reads those files again for it.

`FailingFleetTest` tests the scheduler's rules, `UnaidedRunTest` both signals on real processes, and `SimulationTest` has seeds whose workers leave in mid-scan.

## A second look

A tester (a model) changed a copy of the worker so that it cut every scan into two to seven parts, and broke off at random between files. Some 4,000 fast tests and 33 tests of database sources then ran.
Eight failed, and none for a wrong answer: six count how often a damaged file is read, which the last part does once more, and two expect a result where the copy gave a checkpoint. `ScansInPartsTest` keeps the main cases.

Two real workers, each signalled about every 15 s, gave the right keys also when the leader was killed twice or scratch objects were lost. With lives of about 8 s on crowded cores, two such jobs had not ended after 200 s, and the cause was [sought later](fleet-scenarios.md#workers-that-live-8-s).
