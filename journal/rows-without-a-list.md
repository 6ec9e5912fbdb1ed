# Rows without a list

Written for 0.9.0.

**Problem.** [A list](erased-lists.md) recognises an erased row for good. But `erase --gone` comes after its rows have gone, and an erasure of 0.8.0 kept none. A top-up made such rows owed again, in silence.
Three guesses stood in the way. `wereErased` knew a top-up of exactly the erased rows, `ReturnedRows` an archive with all of them, and `ErasedKeys` asked key indexes, which a release or a wipe drops.
Whenever they found nothing, the rows passed, and one erased row beside a late one passed in every released shard.

## The two worlds

A shard has released the rows A, B and C, and its source is deleted. B and C are deleted from the archive, and `erase --gone` accepts that. Later both sides get the row X.
In one world X is B, and in the other it is new. The ledger has the count and the sum of the hashes of B and C, and a tally has the same by tenant. Any X fits such a sum, with some other row as the rest.
So no request can tell, and only a hash of every released row could, at [64 TB](erased-lists.md#what-an-entry-is).

## Options

| Option | Outcome |
|---|---|
| Keep the guesses, and document the rest | Finding nothing grants trust. |
| Never take new rows in such a shard | One lost file would end a shard's top-ups for good. |
| Ask for `erase --gone` or `--waive` at each top-up | Operators would script it, and both also give up real losses. |
| Stop only the tenants that lost rows | It is exact for other tenants, but needs a tally before and after, which old acts and `--shards` may lack. Not built. |
| Make a list from the key index | It exists only until the release. |
| **Treat the act as an erasure whose list is lost** | Chosen. That rule was there: its shards take no new rows until `retire --id`. |

An acceptance that may have lost rows adds an entry without an index to the closed lists. So bundles, restores and `retire` needed nothing new. One that is proved only to add rows stops nothing.
The entries merge, so that daily acceptances do not fill the ledger. Remainders from before format 12 name no act, so one derived id stands for all of a job's. `UnlistedRows` knows both kinds.

**The price.** Each loss costs one more command before the next top-up, and so does the upgrade of a job that has erased rows. An unreleased shard with late rows is `unaccounted` until then.
After that command nothing is looked for, so a whole backup beside a late row now passes in a shard without a release, where the guesses failed it. The operator has been told so. An archive that is exactly as before the act still fails, and so does any unverified row in a released shard.

**Tests.** `UnlistedRowsTest` and `FormerErasuresTest`. The other tests and both random operators follow the warning at once, so their expectations stayed as they were. The exact oracle had never forbidden rows that an acceptance gave up.

## The guesses came back as a precaution

A tester (a model) judged that price [too high](bugs/retire-lets-erased-tenant-return.md). Any late row forces the operator to retire the act, so that is no consent to a backup's return a month later.
`wereErased`, `ReturnedRows` and `ErasedKeys` run again, behind the stop. They can only refuse, so a shard now passes nothing that 0.8.0 refused by them, and no new row before `retire`.
They cost about 350 lines, and the reads that they cost in 0.8.0. Rows that come back on purpose again need an acceptance if a guess finds them.

The stop also [began too late](bugs/open-erasure-of-0.8.0-stops-nothing.md) for an erasure that was open at the upgrade. And since the entries merge, the id that one warning names frees the shards of earlier acts too, which the advice now says.
An id that has been merged into a later one is refused as bad input, and `verify` names the current one.

## Folded lists after a fork

A folded list has the id of its latest member, and a restore kept one list for each id. If the other side has replaced lists, and has an act which this side lacks and which names none of its lists, that act may be folded into any of them.
The restore now keeps them all, and joins those of one id. A row that only one side has accepted again is then refused, until it is accepted once more. Retiring an id still drops all that was folded under it.
`ClosedListsTest` covers the rule, and no test plays sixteen erasures in two ledgers.
