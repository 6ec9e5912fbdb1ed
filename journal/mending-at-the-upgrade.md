# Mending what 0.7.0 left, once

0.7.0 marked no digest as [outdated](outdated-digests.md), and its restores [mixed histories](joining-histories.md). An upgraded ledger therefore still passed some losses and erased rows.

| Option | Why it lost or won |
|---|---|
| More inference in `SurplusRule` | It would run on today's records too, where two remainders of one record are normal. |
| Infer only in shards that have no mark yet | The next erasure would end the doubt, with the loss inside its remainder. |
| Keep only the digest that the first audit finds | A loss before that audit would pass for good. |
| **Migrate at the first entry of format 10, and when an old bundle is opened** | Chosen, as `FormerCustody`. It sees only records of 0.7.0, and the history before it is trimmed further. |

## What the records tell

Heirs are kept in order, and each erasure of 0.7.0 examined only the bases of a top-up and the one verdict that had the archive's rows. So the other records are marked. A remainder that an acceptance has overtaken during an open erasure is dropped.

## What they do not

These become [doubts](doubtful-acts.md), which the obligation keeps. The gate treats each like an accepted loss, and accepting the shard ends it.

| Trace | The audit |
|---|---|
| One record has two remainders with different rows. After a restore, their order says nothing. | fails |
| An act names no obligation, and 0.7.0 would have passed more rows than an earlier acceptance left. | fails |
| A restored ledger has a withdrawal that its history lacks, beside a closed remainder. | fails, or warns if there is no history and another erasure explains the remainder |
| A verdict stands in for other rows without any digest to show it, and a bundle has joined the job. | fails, or warns if the history only fails to rule out a restore |
| Shelved acts have not been read. | warns if they are lost |

## Numbers, and a wrong guess

160 random histories of up to 12 steps ran on a cluster of 0.7.0, which was then upgraded, and every earlier archive was audited. The first version passed a loss in 6. All came from an acceptance that 0.7.0 had signed without recording anything, which nobody had thought of.
With that trace none passed a loss. 18 were refused with a doubt, 4 warned, and 3 failed because of restored rows that have to be accepted again. Two passed an archive with surplus rows in a shard without a release.

## What is left

A bundle has no history. So if 0.7.0 made one of a ledger with a reused generation, neither its audit nor a new ledger knows. Doubting every verdict on a grown source, in every old bundle, would refuse most jobs that verify daily.
