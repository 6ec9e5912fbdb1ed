# No single error in a worker gives a pass

Written for 0.9.0.

## The problem

A script flipped one bit in a worker's memory, in a factor of the key fingerprints, between two source files. The two copies of a doubled key got
different fingerprints, and the shard was VERIFIED and released, four times in four. `KeyMix` said that no verdict rests on the fingerprints. The search for
repeats does.

Row hashes never had this weakness, since the other side checks them. So I asked of every step: what else would have to go wrong for this step's error to pass?

## The fingerprints

Each scan adds up its fingerprints by shard, beside the digests, and each file's record keeps its share, so that a later scan can subtract the file. The search for
repeats adds up what lies in its bins *after* it has searched them. Equal digests mean equal keys, so `Judge` demands that the search's sum is the
archive's. That covers the scanner, the index's coding, regrouping and the copy on a worker's disk in one comparison.

**A plain sum was not enough.** Say that a scanner reads file A of the source, A of the archive, suffers the flip, and then reads B of each. Both sums are wrong alike.
That takes an archive whose files mirror the source's, which is common. So each row also adds a checksum of the factors as the scanner holds them
then, and the search adds that of the right factors. The checksum is mixed, because a flip of a factor's top bit would cancel over an even number of rows.

The sums sit beside the digests, not in them: a digest is kept for ever, and no row hash may change.

## The search itself

A sum shows what was searched, but not that the search was right. One lost bit in the Bloom filter hides a repeat.

| Option | Verdict |
|---|---|
| Check that the filter's words add up to the bits that were set | Nearly free, but misses an error in the second filter, the sort or a comparison. Not built. |
| Run each check task on two workers | Doubles the reads of the index from the work store. Not built. |
| Search each bin twice while it is in the cache, and compare the numbers of repeats | **Chosen.** 3.9 ns a source row became 7.8. |

A check now reports *distinct* fingerprints and repeats, not rows and repeats. The leader adds them, and holds the sum to the scans' count, so a count of 1 that
turns into 0 on the way is missed there.

## Every step

| Step | What else vouches for it | New |
|---|---|---|
| Listing | A second listing before the verdict, and the scans' own digest of their files | |
| Bytes | The store's checksum or a second read | |
| Decoding and hashing | The other side | |
| Shard of a row | The folder in the source, the rule in the archive. A wrong shard makes the sides differ. | |
| Range | **Nothing did.** One wrong bound cut the same rows from both sides. A second copy of the bounds must now agree before a row is left out, and a worker checks its copy of the job's range before it makes a scanner. | Yes |
| Files passed over by name | Two reads, and the listing's own count | |
| Fingerprints and the source's index | **Nothing did.** See above. | Yes |
| Search for repeats | **Nothing did.** It is made twice, and a table checks the choice of each bin. | Yes |
| Repeats put down to collisions | **One read did,** in which one misread key makes a doubled key look like two. Now two reads must agree. | Yes |
| Merges | The other side, and the scans' counts | |
| The compare task's answer | The leader compares the two 128-bit totals itself. **The number of repeats passed through the task unchecked,** and is now held to the leader's own. | Yes |
| A join that finds nothing | **Nothing did,** if the digests are equal. It is now made twice, also for a top-up. | Yes |
| A manifest's count of rows outside the range | **Nothing did, and this one could lose rows:** a 1 that became 0 had `release` print a file with an uncompared row. The scan now reads its page back and holds it to the range's own count, and a release reads the page twice. | Yes |
| A manifest's paths and versions | The listing at the gate must have the same | |
| Proofs and audits | The obligation's 128-bit digest | |

## What one computation still vouches for

Top-ups and extents [have since been closed](second-computations.md).

| Step | Its error passes | Why it stays |
|---|---|---|
| Decoding one value | The one damaged row, if the error hits that very row and undoes or hides its damage, as by moving it out of the range | Only decoding everything twice closes it, for nearly twice the CPU time. |
| The archive's index and the second read, in a top-up | A later key that the owed rows hold too. No row is lost. | The owed rows' source is gone, so there is no other side. Closing it means reading all the shard's keys twice. |
| The test of a row against its folder's name, and the count of such rows | An equal row in the wrong folder | The rows do not differ. |
| Read-back checks | A file that an engine misreads | Likewise |
| The extent by which another range skips an archive file | Extra rows in that file. Missing rows still show. | An audit reads the file again. |
| Probes of expiry, twins and places | A hazard that the store has reported | They compare no rows. |
| The names in a printed list, after the worker has chosen them | Another name | A guarded deletion also needs the version to match. |

The leader's memory is outside this entry, and so is a core that makes the same error every time that it runs the same step.

## Cost

`verify` as a cold process on 6 million generated rows a side, 8 busy cores, in turn. The figures are CPU seconds.

| | 1 | 2 | 3 | 4 | Median |
|---|---|---|---|---|---|
| 0.8.0 | 24.30 | 23.33 | 23.92 | 24.84 | 24.11 |
| With the checks | 24.21 | 23.41 | 24.01 | 25.71 | 24.11 |

The difference is below the noise. The second search alone, timed in a loop, costs 4 ns a source row, which is 0.1% of the 3,650 ns that a warm worker spends on a wide row. Narrow rows were not
timed, and pay the same 4 ns. A file's record grows by 8 bytes for each of its shards. The second test of the range runs only on batches that leave rows out, and was not timed.
