# What an acceptance owes

This replaces the stored base of [outdated digests](outdated-digests.md#acceptances).

## The problem

Each digest of a shard did three jobs. It proved that nothing was lost, it said what the shard may hold, and it was the base of a top-up.
That works while rows are only added by verdicts and taken by erasures. `erase --gone` can do both at once, and can take in rows whose export still waits for the gate.
Their base must then serve the top-up, but prove nothing.

## The rule

An acceptance records the rows as they are stored, and the open erasures take their part from that, as from a new obligation. Nothing that it outdates proves an obligation any more.
The verified late rows of other tenants become an heir, so they are admitted but not owed.

| How a top-up finds its base | Why it lost or won |
|---|---|
| Store the accepted rows without the late ones | That record passed their loss. It also needed an earlier verdict for its keys. |
| Store it, and mark it as no proof | A top-up on it could still lack the accepted late rows, if their export had changed. |
| Say that late rows are not owed | The manual said so for a while. It only weakened the promise. |
| **Read the archive** | Chosen. The rows without the later keys, with some pick of those that have them, must give the accepted digest. So the verdict holds all that is owed. |

The picks are all later rows, those in the record's last files, those of an earlier top-up, and those of some tenants. The same search finds a base under other columns.
Row counts rule it out for an ordinary MISMATCH, which therefore costs no further read.

## Wrong guesses

- The closest tally seemed the right one to change. It may be a verdict's, which makes other tenants' late rows owed, or one from before an open erasure, which undoes it.
- An export that still waits for the gate was to mend an accepted loss by itself. But nothing records whether its rows were lost or erased after they were accepted, so it needs a second acceptance.
- The first version ignored top-ups of several tenants. Three of 1,838 random sequences showed that, and real top-ups nearly always have several.

## What stays

If accepted late rows that no verdict has seen are compacted with still later ones, no pick finds them, and the shard has to be accepted again.

Suppose that rows of an erasure have gone, a second erasure selects some of them, and the first is withdrawn. Only their sum was kept, so no digest says what should be put back.
That would need a hash of each erased row.

A loss before the first audit can be accepted by tenants only [where the manifest tells them apart](finding-rows-by-tenant.md#without-a-tally). A tally at the gate would add a sum by tenant to every scan, and a task for each shard that reads a part of each scan's result. That was not built or measured.
