# One entry and one link

Written for 0.10.0.

**Problem.** A job's [chain](client-checkpoints.md) had a link for each new obligation or act, and for nothing else. Testers found six ways in which a bundle or a restore silently undid another change:
a move, a migration, a longer lifetime, a stolen key, and two orders of moves. Two commands also spread one change over two entries, so that a kill left half of it.

**The rule.** Whatever changes what a job owes, or where, is one entry of the ledger, and one link in the chain of each job that it changes. Only entries of format 13 add the new links, since the replay of an older log
must give the chains that its checkpoints name. `Holding` finds the changes by comparing a job before and after an entry, so no command has to remember to announce one.

## What counts as a move

| Option | Outcome |
|---|---|
| Any change of a home | A restored job learns its place at its first run, so a drill that only verifies would stop the original ledger. A renamed column would ask for a new bundle. |
| Only a change of a home | A move to an archive that has already lost a file moves no home, and the old bundle would pass on the old copy. |
| **Other folders, or another known place, of a home or of the job** | Built |

## Ordering two moves

The chain marks the links that are moves. The side that has all moves of the other has the later word. Moves from before format 13 have no links, so their clocks still make a guess, which is then treated as a doubt.

| For two moves without an order | Outcome |
|---|---|
| The later clock wins | That was 0.9.0. A wrong clock sends the job back to an abandoned copy. |
| Placeholder obligations until the next `verify` | This was our first plan. But an audit gives released shards their verdicts too, and would settle them itself. |
| Audit both archives | The abandoned one may rightly be gone, and its failure would raise an alarm. |
| **Refuse audits until a `verify` has submitted a job file** | Built. The job file is the operator's word, and `--moved` guards it as always. |

## Migrations

A gate can move another job's rows, and the operator bundles only the job that passed it. That job's chain therefore keeps a `Handover`: the other job's heads before the move, the link, and the new homes.
A ledger repeats it once it has those heads, unless it has moved that job since. The link is the very one that the first ledger made, so checkpoints are satisfied.
A bundle of 0.9.0 has no handover, so a migration by that version still needs a later bundle of the migrated job.

## A wrong guess

Once a head named the roots of all joined histories, a ledger that had restored a bundle without a chain seemed to be ahead of every other. It had counted that bundle with a link of its own. A later bundle that has all the same obligations now takes the place of such links.
