# An erasure is a list of rows

Written for 0.9.0.

**Problem.** In 0.8.0 an erasure was a selector: values in scratch, applied to whatever the archive held later, and deleted when the erasure closed. Testers showed four
wrong answers that all follow from that.

- Once the selector was gone, nothing knew the erased rows. One of them beside a late row passed as a top-up, and was owed again.
- In a shard without a release, an erased row that had never passed the gate came back as a late row.
- A second redaction found its rows redacted already, and closed. Withdrawing the first then made the former values owed again.
- After a wipe of the scratch, a selected late row was released and stayed owed.

Each earlier fix had added a guess: a check byte to recognise a repeat, twins, erasures that wait for others, remainders inherited from a lost selector, and a base for each top-up during an erasure.

## What an entry is

| Option | Why it lost or won |
|---|---|
| Keep the selector for good | It keeps the values of people who asked to be forgotten, and forbids every later row of that tenant. |
| Keep a hash of every released row | 64 TB and $1,500 a month for 2 trillion rows, against $138 for the whole job |
| The key's hash, the row's hash before and after, and the obligations that had the row: 32 or 48 bytes | This was the plan, and a model of one shard had played 20,000 sequences of it. But a row's hash depends on the job's hash key, columns and reader version, and one erasure serves records that differ in all three. Each would need its own list, and a list could not follow a migration. |
| The key's hash alone | A key is unique only within a job's range. `--before` would free a newer row with the same key. |
| **A keyed hash of the key and the selecting columns. A redaction has a second entry that adds the old values. 16 or 32 bytes.** | Chosen. |

With that entry, a list is just another way to pick rows, and it never picks one that the selection would not. So it takes the selector's place in every pick, under any reading of the files, and the digests
are still made by reading the rows. The first entry of a redaction finds a row in any form, which the rule on overlaps needs. The second says that the row still has its old value. A third value is neither, and
now fails the audit.

The owed digests stay in the ledger as remainders. The plan would have derived them from the lists, but then a lost list would lose the digest too.

## The rules

1. **An erasure frees the rows that it read.** A later row needs another `erase`. A repeat gets the open erasure if its selection has the same keyed fingerprint, and it finds no further row.
   The plan asked only for the second. But then the erasure of one tenant would be answered by a wider, mistaken one, and be withdrawn with it.
2. **A closed list stays.** `ListCheck` holds each verdict with new rows against it, and each audit of an unreleased shard that has late rows. A shard whose digest is an admitted record's needs no look.
   An acceptance adds the entries that it finds to the list's `accepted` pieces. The key index could not serve: a release drops it.
3. **A redaction shares no row with another open erasure.** This replaced three comparisons of selectors, and allows what they refused, such as two values for different tenants.
4. **A withdrawal is refused if it would cut the link between two obligations,** or an obligation has rows that the erasure hid. The plan refused after any new digest at the gate and after any acceptance.
   That would end the right to take back an untouched mistake with the next daily top-up. `WithdrawalRule` tries the withdrawal on a copy instead, and needs no stored flag that a restore could get wrong.
5. **A lost list is never guessed.** The erasure stays open, and its shards take no new rows until `restore` or `retire --id`.

The plan also left a source row out of a comparison if its hash was listed. We did not build that. Later rows are still compared as they are stored, so no list can license the deletion of a source row.

Overlapping deletions still need to know which shared rows were owed. The ledger has each list's count by shard. If a remainder lacks just that many, no listed row was a late one, and the shared sum is exact
even after the first deletions. Otherwise the earlier, careful rule holds, and a withdrawal can leave a sound archive to be accepted.

## Size

Workers write sorted pieces of up to 4 MiB, and the leader sees only their names, with counts by shard and up to 256 tenant marks. A task loads the pieces of its own files' shards into one hash table
outside the heap, which is a mapped file once it passes the task's share. Passes by shares of keys lost, since lists of different columns do not share a row's hash, and each pass would fetch all pieces again.
Narrowing the list to one file's rows lost too: `--before` lists whole files.

The first draft kept each closed list in the ledger, which `DailyErasuresTest` forbids. Eight closed lists now become one index, in which sections of one shape merge, so a thousand daily erasures cost one hash for each row.
A revision number tells a restore which side has folded, accepted or retired a list.

One run of each, side by side on a busy machine, listed all 2 million rows of an archive with a heap of 256 MB:

| | 0.8.0 | Lists |
|---|---|---|
| `erase`, in CPU seconds | 13 | 20 |
| Its repeat, which applies the open erasure several times | 13 | 46 |
| Evidence | 0.3 MB | 32 MB |

Each pass computes an HMAC for a row up to twice, and nothing has been tuned.

**Limits.** Where every file mixes all shards, each task fetches the whole list. Statistics no longer skip row groups, but folders and scanned shards still skip files. The objects of a withdrawn or retired list are not removed.

## What went, and what stayed

`ErasedBase`, `RepeatedRows`, `InheritedRemainders`, `Repeats`, the week of grace for forgotten selectors, `checkByte`, `needsSelector` and `waitsFor` are gone.

The plan also deleted `ReturnedRows` and `ErasedKeys`. That was a wrong guess: they also find rows that `erase --gone` has given up, which were gone before anything could list them, and those of erasures that closed before
the upgrade. A warning in their place would have passed what 0.8.0 refused. They run only in shards with such an act, as a precaution behind [a refusal](rows-without-a-list.md). `twins` is still read from old ledgers, and never written.

An open erasure of 0.8.0 gets its list at the job's next look at its archive, from the rows that are left. Its remainders are as exact as they were, so it can still be withdrawn. `FormerErasuresTest` goes on from
states that 0.8.0 wrote.

A file server that hides just the listed rows gives the same answers as their deletion, so it is a limit and no bug. The list makes the audit fail once they show again.

## Tests

The exact oracle of the random operator became stricter in four ways. It forbids every listed row in any shard, where it had forbidden only owed ones, and in an unreleased shard only an exact return. It holds `verify` to that too.
It requires each erasure to close, and to pass half done after a restore. And it no longer excuses a failed audit after an overtaken withdrawal.

It played 900 sequences, and none passed a loss or an erased row. Five refused a sound shard. Four of those fail in 0.8.0 too. The fifth is new, and is an expected failure: a late row that is accepted during a half-done
erasure, and then compacted, blocks the next top-up. Its cause is not traced.

The careless operator's 1,600 sequences lost no row, but found that the first form of rule 4 also refused an erasure that came after such a top-up.

## What a tester found

A second model found four bugs, all mended: [a sibling table's late row was freed](bugs/list-frees-row-of-sibling-table.md), [two columns could not be redacted in turn](bugs/redaction-column-by-column.md),
[the upgrade listed unmounted rows](bugs/upgrade-lists-unmounted-archive.md), and [a gate could overtake a withdrawal](bugs/gate-overtakes-withdrawal.md). We had taken the first for a limit, but it let a loss pass. Two stay open.

- A closed list reads the columns that selected its rows for good, so files without one are refused. 0.8.0 passed them. Only a job without a release can drop a column. Reading it as NULL would end the refusal, but a renamed column would then
  switch the list off in silence, so the way out is `retire --id`.
- A folded list has the id of its latest member. If two ledgers have folded different lists under one id, a restore keeps only one of them. This was read in `ClosedLists.union`, and not reproduced. It needs an erasure in each ledger before the restore, and [is mended now](rows-without-a-list.md#folded-lists-after-a-fork).
