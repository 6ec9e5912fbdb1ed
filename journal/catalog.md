# One catalog for each archive

## The problem

A first migration scaled, but daily use cost what the archives hold. Three runs on real processes showed it.

- One compacted file in another table made a gate read that table's whole archive, at every gate, and twice where [two workers must look](no-guess-at-the-gate.md).
- Even with nothing changed, the gate listed that archive almost serially. A live archive has a manifest for each shard, and their pages lie side by side, so their last paths gave the listing hardly any bounds. It also listed everything again for each 930,000 files.
- A first audit opened each scan's sums by tenant once for each shard. Before that audit, no loss could be named by tenant.

## The design

The catalog says, for each version of a file, what a read has found: its checksum, its extent, and the digests of its rows by shard and by tenant.
It lies in the work store in *segments*, each of which covers a span of sorted paths. **A segment is the page and the file records of one kept scan.** A change rewrites only the segments that it falls into, and copies the other files' records.

| Where it could lie | Why it lost or won |
|---|---|
| A store of its own, with a base, sorted deltas and a root, as first planned | The root must be in the ledger, or whoever writes the work store plants entries. It then needs its own rules for bad reads, audits, restores, moved archives, revoked workers and garbage, and each is a way to a false pass. [Extents](skipping-files.md) lost that option for the same reason. It was not built. |
| The prototype: the buckets' digests that small files keep | A large file keeps none, and every part of a gate read all of the job's scans. |
| **The kept scans, with two more fields in each file's record** | All those rules exist and are tested. A file's record grows by 17 bytes a shard and about 37 a tenant. |

So there are no deltas. A scattered change of 1% rewrites nearly all segments, as it rewrote nearly all scans before. That is work-store traffic, and no read of the archive.

Jobs hash with different keys and terms. Checksums and extents serve every job that reads the archive alike. Digests serve only the job that made them, whoever runs the gate: `ListedFiles` offers segments only if the wanted reading equals that job's present one, at the same place.

### Why it cannot give a pass

1. A fresh listing decides which files count. Each counts once, and only at the very version that the segment has.
2. The sum must equal the owed digest. So leaving a file out is always sound, and the catalog's word is enough for that.
3. The ledger names each segment by its hash. One that is lost or damaged has no files, and those are read.
4. A bad read by any job takes the segment out of the ledger. An audit, a restore or a revoked worker outdates all. A job in doubt, or with an unproved obligation, offers none.
5. A file's digests count only if the obligation's last proof lists that file with the same checksum and as many rows. So no file enters a proof on one scan's word: a new one is read by the gate, and by two workers where the store needs two.

The prototype lacked the fifth rule. Its price is that each gate reads the files that are new since their job's last `verify` or `audit`.

A worker that holds the hash key and lies on purpose could still shift a digest between old files when it copies their records, though not a count. Such a worker can also forge a verdict, and revoking it empties the catalog.

### Listing

`PageCuts` cuts an archive into ranges of about 200,000 files, where few pages cross, and each range is a task. Within one, `ParallelListing` lists two pages alone, counts how many known paths they pass, and cuts the rest into pieces of eight pages.
That works however few of the shards are owed. A task holds 16 bytes a file instead of 96.

Bounds are exact only in one order of listing. A task answers for the files that its range holds in [either order](bugs/file-at-a-ranges-border.md), and lists the whole folder if some store could show one of them next door.

### Tallies

A scan splits each archive file's rows by tenant, and its summary adds them up. The merges that exist carry them to the comparison, which seals the tally. The gate only records that name, so it runs no task and reads nothing.
Building the tally at the gate lost because a live archive would first have to merge again.

Splitting costs an allocation for each run of one tenant's rows. So a chunk gives up after 16,384 pairs of a file and a tenant, or if its runs are shorter than 128 rows beyond that many, and a shard above 2 MB of tenants, or about 55,000.
Such a shard gets its tally from its first audit, as before. `MergeTenants` now adds those parts up first, so that they no longer cost shards times scans.

### Rolling audits

The ledger keeps with each segment a time since which all its files have been read. A segment that copies files takes the older time, but [not one that skips them](bugs/wrong-times-of-reads.md). `audit --reread 4%` forgets the oldest segments that make up that share, and goes on as any audit does.
`RereadRule` counts what has been read since the audit's start, so a new leader takes no second share.

The job's `auditedAt` becomes the oldest read, and not the audit's start. Otherwise `--reread 0.001%` would silence the alarm for overdue audits for ever.
A failure that an audit under another job file has found makes the next one read everything, since the job's own segments may predate it.

## Measured

Each figure is one run of real processes: three control nodes, two workers and a mock S3, on four cores of a machine that others kept busy. For the gate beside a large archive and for audits, both builds were patched to take the mock for Amazon.
"Before" is the commit before this work, and not 0.8.0. Other changes landed between the two.

| | Before | After |
|---|---|---|
| Files that a gate reads after one file was compacted in each of two tables of 2,000, with two workers looking | 8,000 | 4 |
| Its requests for files after one in a table of 100,000; of a million, with one worker looking | Not run | 2; 1 |
| Seconds of a tiny job's gate at 100 ms a request, beside 100,000 unchanged files | 16.2, 15.7 | 6.9, 6.4 |
| Beside a million | 132.9, 132.4 | 21.0, 20.3 |
| The same after one file was compacted: 100,000; a million | Not run | 12.2; 51.1 |
| Work-store requests of a first audit of 1,000 shards: 50,000 archive files; 500,000 | 61,365; 532,994 | 9,721; 12,347 |
| Its megabytes read from the work store | 1,134; 10,912 | 74; 587 |
| Share of the archive that the next two audits read with `--reread 4%`: 50,000 files | All | 8.0%, 4.0% |
| The next one with 500,000 files | All | 4.3% |

A rolling audit reads whole segments, of up to 2,000 files, so it can exceed its share by one.

**The gate beside a million files misses its 10 s.** Workers and control nodes spent 27 core-seconds on it, on the four cores that the mock used too. They read the manifest twice, for the listing and for the question of expiry, and made about 4,000 requests for single files.
After a compaction the gate first lists for unchanged files, then lists again, reads a gigabyte of segments and pages, and writes a manifest of the files that it found. One pass could do for both.

**The gate among 100 jobs misses its 15 s.** `scripts/control-plane-load years` ran once, on 32 cores at a load of 45 to 100, and the wave's release took 51 s instead of 84. It ran 891 tasks for the ranges of the other 99 archives, with 229,000 requests to S3 and 167,000 to the work store, and 2,249 tasks that ask about expiry.
The load charges 20 microseconds for each of their 165 million files, which alone is 13 s of its 256 slots, and lets the work store serve 5,500 requests a second, which makes 30 s for their pages. So 15 s cannot be met while each gate reads every manifest. Those are the model's floors, and no profile was taken.

An earlier run with 11 jobs and 150 live shards was stopped because its wave seemed never to end. We guessed that the writes voided it each time, but the model's writes touch no verdict. The wave is the only part that scans in real time, and ten of 150 shards are 13 times the rows of ten of 2,000.
With two jobs of ten million files and 150 live shards, it took one round and 131 s. Lowering `--jobs` without `--files` makes each job larger still, so eleven could need 20 minutes. The stopped run itself was not repeated.

## What went wrong

- **`erase --gone` rebuilt a tally's addends without the new summaries,** and so took the stored rows for none. An audit then passed a loss in `OutdatedRowsTest`, before the change had landed.
- **A gate no longer stumbles on rot.** It used to read all of another table's files whenever one had changed, and a test relied on that. Unchanged versions are now believed in both cases, until an audit reads them.

## What is left

- **A gate writes no segment,** and a new file is read by each gate until its own job has proved it.
- **A pick by keys, or under earlier terms,** reads every file. So does a gate while the other job's plain audit is under way.
- `SharedListing`, `OtherJobs`, `SumListed` and `SumTenants` [remain](gates-and-the-timer.md#one-way-to-ask). That entry also has later figures for gates.
- A table's snapshot is planned whole, by one task. The leader loads another job's results to find its segments, outside the budget of `WorkingSets`.
- The new sums cost a scan [0.12%](warm-worker-by-processor.md) where each file has one tenant, and were not measured on mixed files. Each comparison also writes one more object.
- Only the unchanged case is in the simulated load.
