# A hundred jobs and a billion files in 2 GB

## The problem

Every control node kept each job's chunks, their scans' results and its sources' pages on the heap, at about 2.7 KB a chunk. A billion files make 1.4 million chunks, or 3.9 GB, and the budget was half the heap.
So by that arithmetic a heap of 2 GB would have refused the 26th of a hundred equal jobs.

## Options

Only the last was built.

| Option | Why it lost, or won |
|---|---|
| Chunk lists and rosters in the work store, as first planned | [A roster exists to outlast the work store](released-rosters.md), and needs its source's pages to be read. Applying an entry would also wait for a remote store. |
| A map off the heap, read one result at a time | A run goes through all of a job's results several times, so the main job would parse them again each time. |
| Whole jobs swapped in and out by each entry | With many jobs at work, every batch of results would load and store a whole job, on followers too. |
| **A log of each job's commands off the heap, which only the leader loads** | Applying an entry appends to a temporary file. Nothing changes while one job runs. |

- `TaskLog` keeps the commands as Zstandard frames. Whoever writes a snapshot compacts them once they have grown by half, and the snapshot holds the frames as they are, so a restart parses none.
- `PageList` does the same for a source's pages, which every verdict, release and obligation names.
- `WorkingSets` keeps a job loaded until another needs its room, and makes large jobs wait for each other where they were refused before. A gate waits only for other gates.

## Measured

`scripts/control-plane-load years` ran once, with three real control nodes of 2 GB and 32 simulated workers, on a shared machine at a load of 65 to 170. All hundred jobs were submitted at once, and their scans took no time.

| | |
|---|---|
| Jobs; shards; files; scans | 100; 16,850; a billion; 1,445,183 |
| Until all were VERIFIED | 1,047 s |
| Releasing ten shards of each, in turn | 2.3 s a job |
| Live objects on each heap afterwards, with no job loaded | 129, 146 and 161 MB |
| Peak resident memory | 2.2 to 2.6 GB |
| Temporary files of each node | 1.3 GB |
| Snapshot, before those releases and after | 1.0 and 1.9 GB |

The leader changed nine times without being asked to, [because of its collector](leader-heap.md#many-jobs-do-not-suit-a-generational-collector), and each successor carried on. The run was stopped before its last step, the restart of all nodes, which only the small run in CI has taken.

A later run, with another collector and 1.09 million larger scans, went to its end at a load of 70 to 90. All jobs were verified in 466 s, a wave was released 11 s after its verdicts, and all nodes started again in 32 s.
Only its last heap histogram changed the leader.

## What went wrong first

- **Listings that waited filled the heap.** Each could split 16 ranges before it had to wait, but a split gives 16 ranges of 8,000 files. A hundred such listings left no room, and jobs were refused. Two splits are allowed now.
- **Workers fetched their jobs again and again.** A worker dropped all its contexts when a 33rd job gave it a task. A profile of the fleet showed mostly the parsing and checking of jobs. Only idle contexts are dropped now.
- **Each run collected the names of all jobs' evidence,** which would have loaded every job. It now notes only its own, and the removal goes through the others one at a time, off the loop.

## What stays

- **Shards are still on the heap, and so is their forecast.** 2 GB admit about 80,000, so a hundred jobs of 2,000 shards each need 5 GB. Histories add up to 100 events a shard.
- One job must fit while it runs, at about 3.5 MB for a million files. A single live archive of 200 million files therefore needs more than 2 GB.
- Rosters make the snapshot large while released files are not yet deleted.
- Evidence that has really become unused is removed only after every job's manifests have been walked.

## Why two forecasts stay

We had hoped to delete all forecasts of memory. That of an idle job's chunks is gone. We went through the rest, and each still prevents a leader that dies, and whose successors die of the same job.

| Forecast | What it bounds | Why taking turns cannot replace it |
|---|---|---|
| `HeapBudget` | The shards, which every node holds | [Eight wide jobs once killed a node](bugs/k29-jobs-fill-heap.md) while none of them ran. |
| `ListingMemory`, alone | One job's chunks | [One wrong path can list more than a heap holds](bugs/listing-fills-heap.md), and no waiting makes room for that. |
| `ListingMemory`, beside others | The listings that have begun | The eldest must go on while the others wait with their chunks, or none would end. |

Only two copies of one refusal could be merged. The first forecast can go once shards leave the heap too, which would change every reader of the ledger.
