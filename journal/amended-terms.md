# What an edit adds to an obligation

## The problem

Two things that an edit says about released rows lived only in the present job file: a longer `keptUntil`, and the default of a column that was added later. A second edit took either back.
An audit's job file could state any default at once.

## Where to record them

| Option | Why it lost, or won |
|---|---|
| In the job | A bundle's job may give way to the ledger's, and a retired release would go on binding later ones. |
| As an heir with the new terms | An added column at its default hashes as absent, so the digest is the same under every default. |
| **In each obligation, as `Amendments` that only grow** | A union needs no order, and bundles carry them unasked. |

## When a default counts

Recording it at the edit would make a mistyped default final, although it never passed. So it is recorded when a released shard is VERIFIED under it, or passes an audit of the job's own archive.
The kept job's present default counts too, as it always did. It is recorded under every name that the column has in the archive, since `names` could otherwise bring the same
column back as a new one.

Dropping such a column stays allowed. The released source never had it, and certificates state what is `uncompared`.

For the release's own columns, `names`, `units` and `nulls` may still change, because migrations need that. The digest decides there: if it fits, the reading gives back every released value.

## Lifetimes and retirements

The first idea was "the longer of the extension and the shortened day". Then no `retire --kept-until` could shorten an extension. "The shorter" would let an old retirement defeat a new extension.
Clocks cannot order the two across a restore, so an extension lists the retirements that it overrides, and any other retirement cuts it.

Only an edit that lengthens the job's own `keptUntil` extends. Otherwise any edit between a `retire --kept-until` and the matching edit of the job would undo the act.

## Upgrades

0.7.0 recorded neither, so the first edit records what the kept job says before it applies. An extension or default that 0.7.0 had already let go left no trace.
