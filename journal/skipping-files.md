# A file is not read again for a range that it cannot touch

## The problem

Each range is a job, and any archive file can hold any key, so each monthly job read the whole archive. At the target that is 300 TB for a month's or a day's rows.
`audit --all` read it once for each job.

## The rule

A skipped file could hide an extra or a repeated key, so the rule was written before the code. It is the header of `rules.SkipRule`. A file's *extent* is the least and greatest
value of the range's column among its decoded rows. Footers are not believed: a writer's wrong statistic would pass a duplicate, and nothing would ever read the file.

A skipped file gets the manifest line and the scan record that a read would give, with its blocks' checksums. So proofs, erasures, top-ups and second reads needed no change.
An erasure through one wave reads the files that this wave skipped, and holds them to checksums that another job made.

## Where the extents lie

| Option | Why it lost or won |
|---|---|
| A record for each file in the ledger | 200 million records in the leader's heap. |
| An index of its own in the work store | It needs its own rules for findings, revoked workers, restores, audits and garbage, and each is a way to a false pass. |
| **The kept scans of the other jobs** | All of those already remove or outdate scans. The leader hands a scan the references of the overlapping scans of up to four jobs, and the worker reads them. |

Only the third was built. Each scan copies the extents that it used, so the latest job knows all, and older ones may be forgotten. Its costs:

- Jobs that start together on an unread archive each read all of it.
- Each job still lists, and writes a record for, every file. Scratch stayed at 27 MB a job below, and the leader holds each job's chunks as before.
- A scan that waits while the other job sweeps its outdated summary reads those files.

## Measured

24,000 archive files of 841 MB, twelve months, exports of 65 MB, `--state` on 8 cores. Each ran once, at a load of 110 to 170, so trust only the bytes.

| | Before | After |
|---|---|---|
| Archive bytes of the first month | 841 MB | 841 MB |
| Of each later month, whose files have 70 MB | 841 MB | 70 MB |
| Its CPU seconds, with the JVM's start | 15 to 20 | 13 to 19 |
| `audit --all` | 10,090 MB, or 12 times the archive | 1,612 MB, or 1.92 times |
| Its CPU seconds | 86 | 54 |

`MonthlyWavesTest` holds a cluster to such counts at the store.

## What the first design missed

- **A finding while the task waits.** A finding removes finished scans, but a queued task carries references from before it. The next round would then have ended the doubt without a read.
  A result that skipped files is now dropped if a doubt has arisen and one of its earlier scans is gone.
- **A job in doubt could take back the old bytes** from the very job that contradicted it. So it skips nothing. An audit is exempt, or one damaged file would make `audit --all` read everything for each job.
- **Holding one job's reads against the others'** takes one more task with each month, which is probably why the CPU above grew from 13 s in the second month to 19 s in the twelfth. On 200 million files, each of 400 tasks
  would have read all pages of each other job. In S3 a task now gets only the pages near its paths, and a scan that read no file is held against nobody.
  That came after the measurement, and was not timed. A wave still reads each other job's pages about once.

## The timer

One job lists the archive, writes the files to its scratch as sorted runs, and reads the new ones. The others then list from those runs, as from a table's plan, and skip what they cannot touch.
So the store is asked once, and the others' cost is hashing names. A job that has listed meanwhile asks the store, since older names would void a sound verdict.

On a local cluster with four of the months above and a timer of 2 s, 61 files of another month were rewritten over half a minute. One job read each once, the others read none, and no verdict was voided.
A duplicate file then voided only its own shard of its own month. Nothing was run at 200 million files.

The other option was to tell the others only what had changed, and to leave those alone whose ranges it misses. That needs no work for each job, but a file that comes and goes between two listings
is in no difference, though a verdict may rest on it. It was not built.

## What two jobs must share

The two jobs need the same `archive.path`, place and profile, and the same key and range column, read with the same `names`, `units` and `nulls`. No file with a fault is skipped,
and a job in doubt skips none. An audit skips only what its own command has read, so `audit --all` reads an archive about twice.
