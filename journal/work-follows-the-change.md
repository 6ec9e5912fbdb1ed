# Commands that cost what they touch

## A gate on a live archive

A gate lists a live archive, reads its new files, and needs the digest of the files that hold each shard's rows. It took those from the merged summaries. Scattered writes touch every group of chunks,
so each gate merged the whole archive's digests and difference tables again, for every shard.

| Option | Why it lost, or won |
|---|---|
| Merge only the claimed shards | The ledger would have to take a listing that says nothing of the others. |
| Return the digests with each scan | A hundred digests for each chunk would more than double what the leader holds. |
| **Add them up from each scan's page and file records** | Three small requests a scan, by the same code as the scan itself. |

For 2,000 shards and 1.7 million archive files, the load's model charges about 330,000 requests to merge everything, which is a minute at one prefix's rate, and 22,758 to add up the files. Beside 99 other jobs, and with
ten writes a second, a wave of ten shards was released **15 s after its verdicts** on 32 simulated workers. The writes held no row of a verified shard.

Listing is thus no obstacle at this size. The gate made 10,024 requests, since it cannot pass over source folders that are smaller than a range. At 5,500 requests a second, two minutes are enough to list about
600 million files, and less if the sums and the scans of changed chunks are counted. We did not run a wave on a table.

The price is in a void's words. Naming its files still takes the merge, so a gate on a large archive names them only for its own shards, and tells the others that "the archive's files changed".

## An unchanged `verify`, and a repair

Both read every page of every manifest, 152,000 at the target, and a repair did so twice. [We had kept that](gates-and-tails-at-scale.md) because `verify` is the cure for a lost manifest.

| Option | Why it lost, or won |
|---|---|
| Read nothing that was whole before | After a wipe, `verify` would do nothing. |
| List `evidence/` | That grows with all jobs, and misses a damaged page. |
| **Read a random 64 objects, and everything once anybody has met a loss** | A wipe shows at once. A gate, an audit and each leader's first run still read all. |

Our first version heard only of the losses that tasks met. A tester lost a page, was told by `manifest` to verify, and verified four times in vain. A node that a client misses now counts too.

A repair in a frozen archive still compares every shard and seals its root again, because the changed file voids every verdict, and each new root must name the new archive.

## `forget` of 10,000 shards

We blamed the synced copy of each object, and replaced it by a rename on local disks. That alone was no cure: after four minutes on an overloaded machine, 12,000 of 20,000 objects were left. Thread dumps then showed batches of one.
Every sealed root was taken for an archive's node, which may be large and so got a batch and a confirmation of the ledger to itself. Only nodes that are seen to be large do now. It then took 46 s at a load of 208, and 23 s of CPU, to delete 40,000 files. It was 177 s at a load of 100; we have no run on an idle machine.

## Under one list request for 1,000 files

On a store that is not Amazon's, a `check` lists three times, as a precaution against two stores behind one name. If half of the files are the archive's, that alone is 1.6 requests for 1,000, so the goal cannot be met there.
Each range also costs three or four requests to guard against skipped keys. Larger ranges would save those, but a small job's listing would take several times as long. We changed neither. On Amazon, the load's model gives 0.2.
