# Where a gate's time goes, and what the timer reads

## Method

A driver on top of `command_costs.py` ran three control nodes, two workers, the client and a mock S3 on four cores, and drew each gate's timeline from the workers' log of tasks.
The builds for gates were patched to take the mock for Amazon, and had no start-up caches. The machine's load was between 15 and 95, so the requests are exact and the seconds are rough.

## A small gate beside a large archive

The other table is live and has 20 shards. Every request takes 100 ms. A `check` of a tiny job takes:

| Files beside it | Before | After |
|---|---|---|
| 400,000, unchanged | 13.9, 13.0, 13.4 s | 8.9, 8.2, 8.5 s |
| One of them compacted | 36.6 s | 26.8 s with the second change below, but not the third |
| A million, unchanged | Not run again. [An earlier build](catalog.md#measured) took 21.0 and 20.3 s. | 12.3, 12.3, 13.0 s |
| One of them compacted | That build took 51.1 s. | 22.5 s |

We had blamed the listing. At 400,000 files it took 3 s, and the question of expiry 6.7 s.

| Cause | Change | What it gains by itself |
|---|---|---|
| Each page's two HEADs waited for those of the page before. Each file also got a thread, even if it needed no request. | The requests of 40,000 files' pages go out together. | That step takes 1.2 s instead of 6.7. |
| One changed file sent all shards to the catalog, and the gate wrote all their pages again, one after another. | The listing tells which shards lack no file, and only the others are proved again. Pages are written side by side. | It writes 4 MB instead of 76. |
| With one shard left, its few pages gave one task the whole catalog, which took 18 s. | The number of ranges follows the catalog's files. | A million files take 10 s there. |

A shard counts as whole only if every range, and each of two workers where two must look, has found all its files. A file that mixes shards counts against all that share its manifest.
So a changed or lost file sends its shard to the proof by digests, as before. Late and doubled files never mattered to this step. `ArchiveRangesTest` and `CatalogTest` test that.

**The goal of 10 s at a million files is missed.** The client's start and the job's own listing take 3.3 s. Reading the manifest and listing take 5.8 s, and reading it again for encryption keys 3.1 s.
Both are now bound by the four cores, on which the workers spend 20 core-seconds beside the mock. One task could do both with one pass over the pages. It was not built, since the two steps have different rules for second workers.

## A gate among 100 jobs

**Its 15 s are missed, and the full load was not run again.** The model charged nothing for the question of expiry, although the real task reads every page and sends two HEADs for each.
It does now. In the small run of three jobs, that adds 2,120 requests to the work store to 2,478, and 9,320 HEADs. So the 51 s that it once showed were too low, and the next full run will show more.

The slower step also showed that checks which are ready together made two listings, since the first to ask got one to itself. Their listing now waits two ticks for the rest.

| Option | Why it was not built |
|---|---|
| Believe a proof that an earlier gate of the same wave has made | The dangerous order is to copy an archive, certify the copy, delete the original and release the copy. Only a look at the release sees that. |
| Hold a frozen archive's listing against the ids of its pages' spans, without reading the pages | The keys need the pages anyway, and the listing of 165 million files remains. |
| Keep the witnesses of each page's keys in the manifest's node | With the option above, no page would be read. It changes a signed format. |

## A release of many source files

On a real cluster, the release of 761,408 files took 95 s, and a `check` of one shard 13 s. That run kept no trace, so the causes below come from local runs, at 30 ms a request.
With five shards of 40,000 files, the gate ended after 5.3 s, and the client needed 6 s more.

| Cause | Change |
|---|---|
| The client fetched each page from the leader, eight at a time, and waited after every 32. | It fetches 16 pages with each of eight requests, which followers answer. |
| It ran without the optimising compiler, and so hashed pages without the processor's help. | `release` and `verify --release` keep that compiler. |
| Each name was a write, and each line of the guard list made a JSON writer. | Whole names go out in pieces of up to 4,096 bytes, which a pipe still takes whole. One writer serves a shard. |
| A shard's fingerprints were made one part at a time in any job of over 32 shards, however few were released. | The 64 parts at once are shared among the released shards. With five shards, that step took 0.9 s instead of 1.5. |

The client's changes were timed together, with old and new clients repeating one release in turn.

| Seconds of the whole command | Old client | New client |
|---|---|---|
| Five shards of 40,000 files | 9.95, 9.28, 10.21 | 8.14, 7.98, 8.03 |
| One shard of 700,000 files | 15.29, 16.15, 15.77 | 9.03, 9.29, 9.58 |

That shard's first release took 15.6 s, of which the client had 7 after the gate. It takes shards in turn, so ten would give it about 70 s, and it peaked at 1.4 GB.

**A wave in two minutes at the target is not shown, and one step rules it out.** A gate that permits a deletion [asks each of its shards' archive files for its encryption key](bugs/large-gate-trusts-recorded-keys.md).
Ten of 150 shards have 1.3 million, which takes four minutes at the 5,500 requests a second that Amazon promises for one prefix. The simulated load now charges those requests too.

## The timer and daily range jobs

Each range job has a hash key of its own, so a file that may hold rows of two ranges is read by both. Say that a day appends A bytes and compacts C.

| Who reads first | Bytes | In `command_costs.py days` |
|---|---|---|
| The timer, for an older job. The day's job then skips the compacted files without its rows. | 2A + C | 1.31 and 1.35 times the change |
| The day's job. Each older job then reads the compacted files that may have its rows. | A + C, and up to C for each older job whose verdicts stand | 1.31 on one day |
| Both at once, so that neither can skip anything | 2A + 2C or more | 2.18 on one day |

The timer now waits, for 15 minutes at most, while another range job of its archive has a run. That removes the third case. Three days among 2,000 files read 1.31, 1.35 and 1.31 times their change, against 1.31, 1.35 and 2.18.
Which case a day meets is a race, and each series ran once. **The goal of 1.2 is missed.** One job with [top-ups](late-rows.md) meets it, since the timer's reads are then the job's own.

| Option | Why it was not built |
|---|---|
| Let the timer read nothing for released shards | A late duplicate would void no verdict until an audit. |
| Void without a read whenever a new file's extent meets the range | One compacted file would void all shards of every older job. |
| Void first by the files that are gone, and read only if a verdict still stands | It helps only once every shard has lost a file, and does nothing for 2A. |
| Hash one read for several jobs | It cures the second case. In the first, the day's job does not exist yet. |

## One way to ask

Five places went through a job's kept scans, each with its own filter, and two had an index of their own. All now ask `Catalog`: the gate's digests, the extents by which a range skips files, the check of one job's reads against another's,
a finding's evictions and a rolling audit's choice. `EarlierScans` lost its index, and what is left of it, `SkipOffers`, applies the `SkipRule`.

The others stay, since the catalog does not replace them. `SharedListing` shares names, and not what files hold. `OtherJobs` is what evicts a contradicted entry.
`SumListed` is the task that merges the catalog with a fresh listing, and `SumTenants` reads the files whose scans gave up on tenants.
