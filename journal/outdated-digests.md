# Outdated digests

## The problem

A shard collects digests: one for each obligation, each verdict with late rows, and each remainder. 0.7.0 took every one of them for a good state of the archive unless it had a remainder with fewer rows.
So each digest that an act had not examined stayed good, and an archive of that time passed: with erased rows in it, or without rows that had been restored.

## The rule

The default is now the other way round. An act outdates every record of its shards, except those that it has seen to be unaffected. The leader works out the ids (`OutdatingRule`), and the ledger only stores them.
An outdated digest still proves that nothing is lost, but it is no whole shard and no base. Only a later act that has the same rows admits it again.

| When to work out an erasure's ids | Why it lost or won |
|---|---|
| At the announcement | It misses the verdicts that arrive while the erasure is open, and the jobs that it reaches later. |
| On each remainder | It needs no new field, but a remainder rests on several erasures, and pruning and withdrawals would have to hand the ids on. |
| In the ledger, on closing | The ledger does not know which records were examined and left untouched. Giving those a remainder of no rows would have made their certificates say `erased`. |
| **When a job finishes** | Chosen. Whatever is proved in an archive without selected rows has none, and neither has any record that it holds. The ids take effect on closing, so a withdrawal has nothing to undo. |

The finishing job names the outdated ids, and not the current ones. Otherwise a verdict that came between its look and the closing would be outdated for nothing.

## Acceptances

[A later design](accepted-rows.md) has replaced the two rules at the end of this section.

Marking was not enough for `erase --gone`. A release was proved by its first remainder, and that by a later top-up, so a whole export without the restored rows would still have been VERIFIED.
An acceptance therefore stands in directly for all obligations that it proves, and their earlier remainders are dropped with the verdicts that rest on them.
It does not reach through a verdict that holds only an open erasure's remainder, since a withdrawal must owe those rows again. 

0.7.0 let a record stand beside a remainder with more rows, so that adopted late rows could still be topped up. That guess is gone, for old ledgers too. Two rules replace it:

- The acceptance also records its rows without the keys of the top-up that waits for its release. It measures the rows *with* those keys and subtracts them, because a lost key index finds nothing, and nothing would be an empty base.
- If the archive has exactly the accepted rows, and its rows with the later keys give the later digest, the rest is the base. This covers late rows that no verdict had seen. If still later ones have arrived, accept again first.

The remainder now also remembers its files, by which it is picked once late rows arrive. That ended the known issue of an erasure after an accepted loss beside an uncompared row.

## Wrong guesses

The random operator, with an oracle that puts earlier archives back, found both of these.

- An acceptance that a withdrawal would drop at first outdated nothing, to keep a way back. The earlier remainder then passed the loss of restored rows for as long as the erasure was open. Such a shard now has to be accepted again after the withdrawal.
- A fresh verdict at first admitted a digest again, as in 0.7.0. But a kept export equals a backup with the erased rows, so a scheduled `verify` silenced the audit. A verdict that holds all rows from before an erasure is now outdated too, whatever late rows it adds.

## What stays

A shard without a release may gain rows, so its digest does not show a part of the erased rows. If it has gained any, the audit counts those with the verified keys, and fails if they are more than the remainder has.
That needs the key index, and can miss them beside verified late rows. Telling them always would need the selector, which is deleted on purpose.
[Digests have since replaced that count.](bugs/some-erased-rows-pass-as-late-ones.md)
