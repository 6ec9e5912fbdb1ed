# Gates and tails at 120 million files

## The problem

With the leader out of the listing, `scripts/control-plane-load --damaged 149 --checks 1` still took 486 s, half of it after the last scan, and one `check` took 161 s. Its counts showed why.
The model gives each prefix S3's 5,500 requests a second, and nearly every phase lasted as long as its requests needed. So the roofline is a count of requests, and each change removes some.

Each column is one run, on 32 cores that were shared with other work (load 20 to 55). The counts repeat; the seconds do so only roughly.

| | Before | After |
|---|---|---|
| Seconds to the last scan | 240 | 185 |
| Then merging and comparing | 102 | 13 |
| Then drilling down | 50 | 35 |
| Then listing again | 95, in two listings | 27 |
| Seconds to the last verdict | 486 | 260 |
| Seconds for one `check` | 161 | 33 |

## What each change gains by itself

The changes were timed together. But each acts on its own kind of task, so its requests can be told apart.

| Change | Requests of | Before | After |
|---|---|---|---|
| A range has at least eight times the root of the job's files, and 2,048 are split at a time | A listing of the run, on average | 250,000 | 182,000 |
| A gate also passes over other shards' folders | Its listing | 263,000 | 25,300 |
| The rules are read before the manifest | A gate's question about expiry | 74,600 | 0 |
| The inspection says whether any path could be an export's | A gate's search for tables' names | 75,100 | 1,000 |
| A source's summaries are merged early, and the archive's twice | Comparisons, all after the last scan | 309,000 | 5,100, for 164,000 more in merges |
| Pages are inspected while scans run | Inspections after the last scan | 181,000 | Not counted apart; 152,000 in all |
| The check of keys names the runs that hold a repeat | Settling collisions | 1,291,000 | 26,000 |
| The runs' indexes are packed | Checks of keys | 3,446,000 | 1,750,000, and 218,000 to pack |
| The archive's small runs of records are packed | Joins | 153,000 | 14,000, and 4,000 to pack |

That `check` still read the archive's pages twice. Its large inspections were timed against the source's small ones, and were all copied as stragglers. Timed apart, it made 72,000 requests in place of 151,000, and took 21 s.

The same later run met a machine load of up to 160, and its leader changed without being asked to. Its verdicts were right, but came after 422 s. So it does not show what two other changes gain: scanning the archive group by group, so
that merges begin early, and resuming planned scans while a new leader lists. That leader still repeats the listing itself.

## On a real cluster

Three control nodes and eight workers ran 360,000 files, half of them in 20 sources, against a mock S3 with 250 ms for each listing request. The machine's load was 20 to 40 before, and over 100 after. Times include the client's start, about 2 s.

| Seconds; listing requests | Before | After |
|---|---|---|
| First `verify` of two shards | 129; 1,692 | 34; 1,211 |
| `certificate` after that | 112; 925 | 7; 406 |
| Unchanged `verify`, three runs | 5.1 to 5.4; 688 | 5.5 to 7.0; 589 |
| `certificate` once all are verified | 5.1; 688 | 5.0 and 5.4; 399 and 394 |

With the bounds remembered, the first `certificate` still made 519 requests in 35 s, though against a mock that drew a HEAD for each file. A range goes to a worker that has not listed it, and a first listing leaves many tiny ranges. So a range that
all workers had touched was cut at each of those, one piece after another. It is now cut into the fewest pieces, which run at once.

Three savings have not been timed. A worker remembers its probes of S3 folders for a whole listing. The ledger keeps what a source's footers showed, so `check` and `release` do not read them again after `certificate`. And a worker lists another job's remote archive in up to 64 ranges at once.
Gates still do not share that listing.

## How a gate lists less

| Option | Why it lost, or won |
|---|---|
| List the folders that the claimed shards' patterns can match, and the markers above | `{shard}` matches any number of leading zeros, and each kind of marker would need a second search that must agree with the first. |
| Find the shards' folders with a delimiter | One request for 1,000 shards, but a second kind of listing, without the precautions that MinIO and SeaweedFS need. |
| **List everything but the folders that belong to one other shard alone** | Whatever is new or unknown is still listed, by the same code. It costs a short range for each large folder that is passed over. |

A folder is passed over only if a range's bound lies in it, so no range is added, and a small job is still listed whole. Under a pattern such as `{*}/shard={shard}/` nothing is passed over, because
any shard's files can show that a shared batch never finished. The ledger leaves the other shards and `comparedAt` alone. Our first version let every gate put off the timer's listing, so
a stream of gates would have kept the others' verdicts stale.

The bounds of sources that were never scanned stay in the leader's memory, and not in the ledger as planned. A new leader pays for one slower listing, and no format carries a hint for ever.

## What we did not do

Some of this [was done later](work-follows-the-change.md), and so was [the heap](a-hundred-jobs.md).

- **An unchanged `verify` still reads every page of its manifests,** and a repair reads them twice. Remembering what was whole, or listing the evidence, would miss a page that has rotted, and `verify` is what
  every refusal for a lost manifest prescribes. The first read runs beside the listing.
- **A repair seals every shard's root again,** since each names the archive's node. That is one write a shard.
- **The second listing does not overlap the drill-down.** That would save 27 s, but record a list of keys for files that changed meanwhile.
- **The job makes 4.6 million requests to the work store, not 2.** Scans write 970,000 objects, and each of eight checks reads every run. Four checks would save 870,000, and need 22 GB of disk each.
  Regrouping the runs by slice would also end the quadratic growth above 16 billion rows a shard, but writes and reads the whole index once more.
- **Scratch keeps one prefix a job.** Its names are hashes, which S3 can split by itself. Whether it does so in time can only be measured on Amazon.
- **`forget` of 10,000 shards is still slow on a local disk:** 177 s at a load of 100, although it now works on 32 objects at once, and confirms the ledger once for 512. We have no run of the old code under that load.
  Each object is still copied and synced before it is deleted.
- Chunk lists and rosters are still in the leader's heap.
