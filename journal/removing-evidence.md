# Removing evidence

## The problem

Nothing in `evidence/` was ever deleted. Each verdict on a changed archive adds an archive node, of 29 MB at the target's size, and a forgotten job left all its pages, 30 GB. But a manifest may be
the only record of deleted files, and pages are named by content, so jobs, generations and even clusters share them.

## Options

| Option | Outcome |
|---|---|
| Delete whatever the ledger does not reach, as for scratch | Rejected. A new or restored ledger on an old work store would delete the manifests of the releases that it has lost. |
| Count references in the ledger | Rejected. A new format, with an entry for each page. |
| Delete a void verdict's manifest at the next verdict | Rejected. `history` and old certificates name it. |
| **Delete what a job named before a run or `forget`, and no job leads to afterwards** | Built. |

So a manifest stays while a verdict, void or not, a release, a kept result or one of a shard's last 100 events names it. That is about 50 verdicts a shard. `EvidenceRemovalTest` makes 53, with and without `live`, and
then finds exactly the nodes that the history leads to.

## The race

A page that is being deleted can be written again, most plainly by `verify` just after `forget`. Checking first does not help, since the deleter may be paused between its check and its delete while another leader
releases the shard.

The first design (`git log -S putBack`) read each batch of 32, deleted it, confirmed that no job had changed, and otherwise put it back from memory. A death in that window lost a released page, and a review refused that.
It also deleted a name that it had found absent, with nothing to put back. **Now each batch is first copied durably to `evidence/removing/NAME.ID`.** The copies go only once the ledger is confirmed unchanged *after* the deletion, so that any later run
writes the page anew. Otherwise they stay, and a read that misses a name looks there. The id is the removal's own, so no paused remover can drop another's copy. The test releases every shard inside the window, with and without a death.

The price is a write of each removed page, and one listing for each read that misses. A live archive's scan pages, which lie in scratch, always miss. Neither was measured.

## When nothing is removed

Candidates wait in a list if another job has a run, a job changes meanwhile, the leader changes, or a named manifest is lost. They stay for good if they [were there at a restore or a recovery](bugs/known-k35-manifests-stay.md), or if
the work store has marks of two clusters. Copies of fingerprints, pages of deletable files, and nodes of a round that was abandoned are never removed. Two `--state` folders cannot share a work store.

`restore` writes a bundle's nodes before the ledger names them. A removal by another operator in those seconds is not noticed; restoring again mends it.
The same holds for a shard map, which `verify` stores just before its job. A map stays while a job, an obligation or any kept manifest names it.

The search for live pages stops once no candidate is left, and reads newer roots first. Once a history is full it reads every root after each run, 7,500 at the target. That was not measured.

## The simulation

Its rule "only scratch is deleted" became "no part of any verdict's manifest is deleted", and such a deletion excuses no repeated task. The new steps shifted the schedules, and 2 of 4,000 seeds then showed older faults:

- Under `live`, a MISMATCH that cites other shards' files was committed although the listing just before had seen them change.
- The checker held an audit of a released, deleted source to the job's *new* count of rows. The product rightly uses the released count, under `released-terms-differ`.

## The nodes of an abandoned round

They still stay, at most one for each task that was under way. We weighed three ways to find them, and built none. A note in scratch before each write costs two more requests for every page. A worker that reports what it has written
is too late for a `forget` just after a `cancel`, and may die. And a search of `evidence/` cannot tell an abandoned root from that of a release which the ledger has lost.

## What is kept

The work store keeps a manifest while a verdict, a release or one of its shard's last 100 events names it. `forget` deletes a job's
manifests, except the lists of archive files behind certificates that were handed out. While another job has a run, the deletion waits for the end of a later one.
After a restore or a recovery, whatever is there at the end of the first run stays for good, since it may belong to a lost release. Nothing is deleted from a work
store that two clusters have used.
Never delete `evidence/removing/`, which may hold the only copy of a page.
