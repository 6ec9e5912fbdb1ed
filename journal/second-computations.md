# Top-ups, skipped files, audits and erasures no longer rest on one computation

Written for 0.9.0. Found by a tester (a model).

## The problem

[The first pass over a worker's errors](single-errors.md) left some steps to one computation, and [disputes](outvoted-workers.md) covered only the comparison of two sides.
Custody has no second side, since the source is gone. With one error injected into one task, `SingleErrorTest` showed each of these:

| The error | What followed |
|---|---|
| A wrong fingerprint in the archive's key index | A top-up passed although a later key repeated an owed one. |
| A wrong extent of a file | The next range's job skipped the file, and passed beside an extra row. |
| A wrong hash in an audit's scan, or in a proof by reading | The audit reported sound rows as lost, which invites `erase --gone`. |
| A wrong hash while `erase` added up its rows | The remainder was wrong for good, so every later audit missed rows. |
| A wrong hash while an erasure's list was looked for | The erasure closed, although a row that nobody owed was still there. |

## Top-ups

| Option | Verdict |
|---|---|
| Keep the sum of the fingerprints with each obligation | Costs no read, but misses an error in the index's coding, and earlier releases, remainders and accepted rows have no such sum. |
| Search the index twice | Misses an index that is itself wrong. |
| Require the joined rows to have the later rows' digest | Shows that each later row was found, but not that nothing else was missed. A join names keys by 44 bits, so 100,000 later rows among 100 million meet a stranger in nearly every other run. |
| Ask Parquet's statistics as a second index | They prune nothing for random keys. |
| Read the key columns again without the index, and add up the rows that have a later key | **Chosen.** Proofs already had this task. The sum must be the later rows' digest. |

The source's own search shows whether the later keys repeat among themselves, and [the source's sum vouches for it](bugs/top-up-trusts-one-search-for-repeats.md). If they do, or the sum differs, or all keys were joined in the first place, all of the shard's keys are read and joined anew.
That replaces the doubled join of a top-up, which repeated only the last step.

**The price is a read of the key columns of every archive file with rows of the shard,** where a top-up used to read only the later rows' row groups. Shards share that read, and a remote file
over 8 MB is fetched in blocks. A first verification does none of this.

[That read is gone again](late-rows.md), since the index now vouches for itself.

A factor that stays flipped could spoil two reads alike. So a second read checks its scanner's factors after each file, and a scanner that fails any check is thrown away.
It used to go back to the pool, and repeat its error in each later task.

## Extents

Two finders see each batch, and must agree. From then on the extent carries a checksum, through the merge of threads, the stored record and every job that inherits it. The job that skips tests it against two copies of its range.
Reading the range's column again before a skip would have undone the point of skipping.

The second finder costs a job with a range 5 ns a row, timed in a loop on busy cores. That is 0.14% of the time for a wide row, and more for a narrow one, which was not timed. A job without a range pays nothing.

## Audits and erasures

A digest that matches needs no second opinion, since an error cannot make 128 bits agree. A digest that does not match does. So only a *failed* search for owed rows is confirmed, in two steps:

1. The shard's rows are read again, if possible by another worker, and must give the scans' digest.
2. The search is made again, with none of its earlier reads.

If either differs, the results in doubt are dropped, and the round or the act starts again. The rescan is voted on like any other, so the faulty worker is named. After two such attempts the shard is refused as `results-inconsistent`, and never reported as lost.

I first thought of raising a dispute for every failed search. That would have scanned the whole archive again for each real loss. Now a real loss costs one more read of that shard's files, and a passing audit costs nothing.

`erase` reads the selected rows twice, and an erasure closes only once a second read has found none of them.

## What stays

| Step | Why it stays |
|---|---|
| Decoding the damaged value | The error must hit that very value, and exactly undo its damage or move it out of the range. Closing it doubles a first verification's CPU time. |
| Checks of folders and of what engines read | The rows are equal, so none is lost, and each audit repeats these checks from new reads. |
| Probes of the stores | They compare no rows, and the gate asks two workers where a store is doubtful. |
| A wrong hash in a top-up's scans | The top-up is refused, not passed. The wrong scan stays until the files are read afresh. |
| An erasure's sums under an earlier obligation's terms | Only those under the job's present terms are made twice. |
| `erase --gone` | Its search for lost rows is confirmed, but its sums of the rows that it accepts are not. |
