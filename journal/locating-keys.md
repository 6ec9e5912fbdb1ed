# Locating keys without reading the whole index

## The problem

[On 32 and on 253 workers](where-the-time-goes.md), the largest tail was the drill-down. To find a thousand keys a shard, it read every key index: 6.6 bytes for each source row and 2.3 for each archive row.
On 32 workers that is 165 GB in some 600 objects of 270 MB, and 57 GB in thousands of small ones. A task fetched its object one piece after another, so the slowest store set the pace.

## The options

The figures are computed, for a shard of 1.3 billion rows in 32 runs, and for one of the target, with 13 billion rows in 330. Each has 1,000 bad keys.

| Option | Source's index read: 1.3; 13 billion rows | Outcome |
|---|---|---|
| As it was | 8.6; 86 GB | |
| The difference tables carry each row's place | Nothing | **It cannot work.** A table is small only because equal rows cancel, and a sound row has another place on each side. Nobody knows at scan time which keys will be asked for, so some bits must be stored for every row. |
| The check of keys also looks for the bad keys | Nothing more | Each check would have to wait for the whole archive. The sources are scanned first, so all checks would move into the tail and read the same bytes there. Scanning the sources last would put their large chunks into the tail. |
| The fingerprints' first four bytes lie apart | 3.1; 31 GB | It needs a new layout of the runs, which bundles carry too. |
| Finer blocks, and a request for each key in each run | 0.5; 5 GB | 32,000 and 330,000 requests a shard. |
| A filter for each run, of six bits a row | About 4; 30 GB | A filter that small sends one key in 16 to the wrong run's group. |
| **The check of keys leaves a locator** | **1.1; 1.3 GB** | Built. It costs two bytes of scratch a row in every job, and two requests for each bad key. |

The check of keys is the only step that brings all runs' fingerprints together. It deals them into bins of 4,000 to 8,000, where they lie run by run. So it need sort nothing to write, for each bin, the next 16 bits of every row and where each run ends.
One small read then tells which run holds a key, and a second fetches that key's group, a 256th of the run. About one key in ten also leads to a run that does not hold it.

The runs did not change, so an upgrade repeats no scan and no check. A shard whose kept checks have no locator is searched as before. So is a shard of under 134 million rows or eight runs, and one with `unique: false`, which has no check.
A locator only chooses what to read, like the index behind it. A lost one has its check made again.

## The check of keys

A large check built a second index on the worker's disk: it sorted, packed, hashed and stored the fingerprints, and then read, hashed and unpacked them. A small check had a way of its own. Both now deal the fingerprints into up to 256 partitions,
which go to a plain temporary file under a CRC once the memory is full. A row takes eight bytes there, where it took a little over six, so a worker needs a quarter more disk.

A row's partition tells its top bits, so the number of its run takes their place. Its bin gives them back just before the search. That makes [the guard against a single error](single-errors.md) simpler: a row in the wrong partition or bin
gets other bits, and so changes the sum that the leader holds to the archive's. Each bin is still searched twice.

## What each change gains

A program called the code of the tasks on one shard of 655 million rows in 16 runs, with the budget of an eight-core worker. The store was a mock of S3 in another process on the same four cores. It answered 30 ms late and gave a connection 100 MB/s, but only 20 for one object in 16,
and one request in a hundred came 300 ms later still. The three versions ran in turn, three times each, in a new JVM each time, on a busy machine. Every run checked the count, the one planted repeat and the place of every key. Bytes include hedged requests.

| | Before | New check, and reading ahead | With the locator too |
|---|---|---|---|
| Checks: CPU ns a row | 62, 72, 75 | 45, 41, 43 | 54, 56, 52 |
| Checks: seconds, four at a time | 14.4, 15.9, 16.5 | 12.0, 11.4, 11.5 | 14.7, 15.0, 14.1 |
| Checks: GB read; written | 4.1; 0 | 4.1; 0 | 4.1; 1.3 |
| Finding 1,000 keys: seconds | 13.6, 13.6, 14.1 | 5.7, 5.9, 5.8 | **2.1, 2.5, 2.2** |
| The same: GB; requests | 4.5 to 4.7; 52 to 55 | 4.3 to 4.4; 200 to 203 | **0.95 to 0.97; 1,731 to 1,751** |
| The same: CPU seconds | 8.4, 9.6, 9.4 | 11.5, 10.9, 10.9 | 5.8, 6.0, 5.4 |
| Finding 10 keys: MB; requests | 161; 176 | 145 to 161; 128 to 176 | 13 to 15; 36 to 41 |

So the locator costs a clean job 11 ns a source row, and the new check saves it 27. Reading ahead costs some CPU time, which we did not trace. The bytes for 1,000 keys hardly grow with the shard, so this shard, with a twentieth of the target's rows, understates the gain.

**Reading in order was a cause of its own.** A window of 64 requests stands still behind its oldest, so with one slow request in a hundred, about every second round waits. With the locator, finding 1,000 keys took 3.2 to 3.9 s in order, in three runs under a profiler.
The lookups, the parts of a check, and the pages and screens of the search for twins are now consumed as they arrive. We take that for the cause of the screen that took 32 s on real machines, but did not measure the twins.

A whole job ran once on each build, on a control node and a worker, with that work store and local input: one shard of 140 million narrow rows in the order of time, with 5,005 bad keys, most of them in one lost hour. Both listed 1,000 keys, all of them right.
This shard is barely large enough for a locator, and the lookups were still consumed in order. The later build also has other changes.

| | Before | After |
|---|---|---|
| The job; its drill-down, in seconds | 55.7; 3.0 | 53.5; 3.4 |
| The worker's CPU seconds | 149 | 142 |
| Work store: GB read; written | 2.28; 1.36 | 1.42; 1.67 |
| Work store: reads | 7,207 | 8,071 |

With the lookups in any order, one more run gave the same answer, and its drill-down took 2.6 s. The machine was quieter by then.

The simulated load charges the new tasks. It ran once with ten shards of the target's size, nine of them damaged, and 66 workers. Lookups made 10,000 of its 299,000 requests to the work store, and second reads 75,000. The full load was not run.

## Wrong guesses

- *The indexes and the checks are a tenth of the job's CPU time.* For the source they were about 120 ns a row here: 38 to write the index, 70 to check it and 14 to search it. The run on 32 workers spent 2,600 ns on a row, so they were about a twentieth, and the gain is under 1% of a wide job.
  Narrow rows gain more.
- *The second index was most of a check.* It was two fifths. The rest is flat: the kernel and the sockets take about 10 ns, the two searches 7, unpacking and dealing 11, and SHA-256 6.
- *Writing the index has an easy gain.* Sorting and packing are 14% of it, copies 13%, and the kernel two fifths. Buffers of the right size might save 3 ns a row, and were not built.

## Barriers

| Barrier | Outcome |
|---|---|
| A source's second reads now wait for their lookups, and so would queue behind all of the archive's. | They pass those in the queue. They are the longer ones, since they read large files one after another. |
| A copy of a straggling probe added a third pass of HEADs to [a gate](many-shards.md). | A probe's patience now grows with its shards, up to the minute that an unknown kind of task gets, so a hung store still gets a copy. A check of keys is judged by its rows likewise. The first probe of a lone worker is still copied after 2 s. |
| The drill-down waits for every shard's comparison. | It stays. The archive's files are read once for all shards, and each comparison needs the whole archive anyway. On 32 workers, the last comparison came 9 s after the last scan. |
| A search for twins waits for all screens. | It stays, since any page of the archive may hold a twin of any shard. |
| The second listing waits for the last join. | It stays. It took 2 s after that join, and an earlier listing would leave a longer time in which a change goes unseen. |

## A second tester

A model tried to get a doubled key past the check, with the thresholds lowered so that shards of up to 200,000 rows were spilled, regrouped and located. It lost, cut, damaged and swapped locators and runs, delayed and failed reads, and filled the workers' disks.
Every verdict and every list of offenders was exact. So were those of one shard of 140 million rows at the real thresholds, which took 958 MB on two cores.

It found that [a top-up did not compare the check's sum](bugs/top-up-trusts-one-search-for-repeats.md), and three lesser faults: [endless patience](bugs/empty-shard-shields-hung-check.md), [needless copies](bugs/first-lookups-are-made-twice.md) and [a vague message](bugs/full-spill-disk-names-no-folder.md).

## What is left

None of this has run on many machines. By calculation, the drill-down of 32 workers now reads 76 GB of indexes in place of 222.

- **The archive's index is three quarters of that.** A filter that 1,000 keys are held against needs about 15 bits a row, and it has 18. A locator would need a pass over it that no step makes.
- **A file of over 8 MB is read again one request after another.** In the large run such files hold 57% of the bad keys, which we put at 7 s a task. Fetching files of up to 32 MB whole was tried, and not kept.
  Each side had 12 files of 19 MB with one bad key each, on a mock of S3 with 30 ms a request and 80 MB/s a connection. Each way ran three times in turn, on four cores.
  With one row group a file, the second reads fell from 1.6 s to 1.0 or 1.1, for 464 MB in place of 299. With ten, they rose from 0.5 s to 1.1 or 1.2, for 465 MB in place of 99.
  A gain for both needs the reader to name the chosen row groups' bytes ahead. That was not built.
- **A short job still leaves cores idle at its two ends,** in [a chain of steps](idle-time.md) that each need the one before. Nothing here shortens that chain.
