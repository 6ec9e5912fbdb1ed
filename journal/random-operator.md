# A random operator hunts for lost rows

## The problem

The comparison held against everything, but 0.3.0 could lose rows through what an operator did around it: an edit, a second job, a
repair, a restored backup. [The simulation](simulation.md) breaks processes under one job that hardly changes, so it could not find the
rest of that kind.

`RandomOperatorTest` plays an operator against the real coordinator, ledger and tasks, on one thread, in memory and on a simulated clock.
A seed is 40 steps, drawn from 47 actions, and then an audit of every job. `RandomOperatorModel` keeps the rows by itself, and holds
every answer to these invariants:

1. A VERIFIED, and a release, is true of the files at that time.
2. A printed file's rows are all in the archive. From then on the file counts as a copy of nothing.
3. A released key is never `extra`, and an `extra` key that was once VERIFIED says to keep it.
4. Following advice never removes the last copy of a row that is in the job's source, was once VERIFIED, or was purged as archived.
5. An audit covers every known release, passes only if all released rows are there, and reports only real differences.

## Choices

- **A service of its own**, not the simulation's. That one hides why a request is refused, and cannot start from an old backup.
- **A step is an action and two small numbers, and means something in any state.** So a failure shrinks by dropping steps, mostly to 3 to 9,
  and those steps are its regression test. The price: a change to what an action does can silently blunt such a test.
- **Each seed switches on a few actions, and most seeds add a theme**, a set that reaches a rule only together. This mattered more than the
  number of seeds. The race below was missed by 14,000 seeds that could pause a run, and was first shown by steps written for it. With a
  theme that starts from two different jobs, 8,000 seeds gave 33 failures of the three faults between jobs.

## What it found

All are fixed, and are among the 16 cases of `whatTheHuntFoundStaysFixed`. Fifteen fail at `0425f06`. The other is about a rule that
came later, and fails once that rule is taken out.

| Fault | Harm |
|---|---|
| Going from `modulo` to a map that lacks a value counted as moving nothing. | A false VERIFIED on kept scans. Released rows could change shard. |
| Dropping an entry of the map voided only that value's shard. | VERIFIED beside rows that the rule cannot place |
| One row was `misplaced` with an equal copy in one shard, and plain `extra` in its own. | Both repairs together lost the row. |
| A second job had its key in another order, or a longer one. | A row that was once VERIFIED was plain `extra`. |
| A second job read a moved archive, or that of an earlier release. | Released keys were `extra`, though to be kept. |
| A job released while another's decision was in flight. | A released key was plain `extra`, and stayed so. |
| A standing list of extra keys on a copy of the archive was not voided. | It lacked the word "keep". |
| A VERIFIED stood after another job had released its archive files. | `verify` exited with 0. The gate did refuse. |
| After a killed audit, the next run dropped the old scans. A later audit then read a rotten file without a doubt. | `release` passed until that audit ended. |
| One wrong read moved a row out of the range, and an audit did not read that file again. | A false alarm |
| A job's revision left out the row hash's slots, which an old backup can change. | A worker hashed with stale slots: a false alarm. |

## Figures

Seeds 0 to 49,999 pass at `27c62cc`, in 417 s on 10 cores of a busy machine. The default of 300 seeds, with the regression cases, took 38 s
on two. In the 50,000 seeds, the rarest action was taken 5,428 times, and the test prints every count:

| Outcome | Times |
|---|---|
| VERIFIED, MISMATCH | 347,331 and 199,840 |
| Releases that printed files | 106,840 |
| Extra keys removed, and kept | 10,872 and 24,764 |
| Missing rows added; misplaced rows purged | 22,375; 4,632 |
| Refused as `released-rows-at-risk`, `released-file-in-archive`, `released-terms-differ` | 65,151, 11,839 and 5,017 |
| Audited shards that passed, and that differed from their release | 51,087 and 30,294 |
| Restores, rollbacks, wrong reads | 9,815, 12,819 and 18,744 |

Twenty-two bugs were planted, one at a time. Those marked † ran under an earlier mix of actions, without themes.

| Planted bug | Seeds of 1,000 that fail |
|---|---|
| Files with rows outside the range are printed †; so are files that are no longer listed † | 216; 5 |
| "Keep" is never said † | 164 |
| An audit compares only counts | 114 |
| `forget` ignores releases | 110 |
| Another job's releases are ignored † | 46 |
| Equal sides pass without proof of the released rows | 38 |
| No "keep" after a changed rule or a forgotten job †; for misplaced values †; after a restore | 28; 7; 4 |
| Released files count as archive files † | 23 |
| An edit may move released rows †; may change their range † | 16; 7 |
| A live archive voids nothing † | 15 |
| A half-deleted source has its keys listed † | 11 |
| Other jobs' lists are not voided | 6 |
| A recovery keeps its scans | 5 |
| A shard that gains rows is not voided | 1 |
| A decision in flight is kept; no "keep" after a VERIFIED on other rows | 0; 0. Of 3,000 seeds, 2 and 1 fail. |
| The gate ignores a doubt | 1 †, but none of 3,000 under today's mix |
| A release ignores that another job has released meanwhile | None of 3,000. The void of the other job probably covers it now. |

So 300 seeds would miss several of these. After a change to the rules, run 10,000 at least.

## Where the model was wrong, or was narrowed

- **A copy of the archive.** The interface says that a released key is never `extra` in any job. The service cannot tell a copy of another
  job's archive from another table with the same columns, and refusing both would hide every extra key of unrelated data. While the
  rows are still elsewhere, the model asks only for "keep". This is narrower than the interface.
- **Wrong reads that hide a row.** Without any checksum, one wrong value can move a row out of the range, or to another shard where the
  path names none. Repairing on that word ended in a false VERIFIED. The cure costs a second read of a whole side, so
  [the manual](../docs/stores.md) states the limit, and the hunt makes such reads only in audits that no repair follows.
- **Equal wrong values.** One seed of a first 50,000 misread both copies of a row alike, and early ones misread a row into another. No
  comparison notices either, so rows and wrong values now all differ.
- **Uncompared columns.** Who declares a column uncompared gives up its values.
- **Altered rows.** The manual says to rewrite one only if the source is right, so the operator asks the database, and the old value is then
  given up unless it was released. "Keep" is promised only for `extra`.

## Obligations

With format 6, the model records every passage through the gate as a *promise*, and a certified file counts as a copy of nothing, like a printed one. Negative seeds also draw these actions:

| Action | What the model requires |
|---|---|
| Get a certificate, or pass a check, and perhaps delete on it | No last copy of a promised value goes. An audit that passes a shard has all its promised rows. |
| `withdraw`, `retire` | The ledger still owes every promise that no act has ended, also after restores and refused bundles. |
| Insist, by `--waive` or by retiring whatever the refusal names | The refusal names an open obligation, and either way out ends it. |
| Give up what an audit has not found | The next audit names no unproved obligation. |
| Chain a job whose source is this one's archive, with or without a column | The same as for any job |
| Move a column into folder names, and migrate without it | The gate refuses. |

Every sequence ends by retiring everything and forgetting every job, which must work.

It found one fault in the new rules. A standing list of `extra` keys gave no advice to keep them when a related job verified those rows later, or at the same time. The ledger now adds that advice.

The model was narrowed where the new rules promise less than the old guesses did:

- Rows that were only VERIFIED, and never passed the gate, are protected from their own job, and from one with the same archive or the same columns and key. 0.6.0 also protected them from any job with a similar key. The model has since got that demand back, and its 600 usual sequences pass, because a job is now related to any whose columns include its own, or the reverse. Two jobs with different archives that each have a column of their own still get no such advice. The ledger replays that test, so widening it would take a new format, for rows whose deletion nothing has permitted.
- A released key may be listed as `extra`, marked to be kept, in a rewritten copy that the releasing job itself reads, and in one with other columns or another key.

It also found that a byte copy went unrecognised once the work store had lost its home's manifest. The advice now takes an alike archive for a copy then.

Of a first 20,000 sequences, 21 broke invariant 3. [advice-in-copies.md](advice-in-copies.md) says what changed in the rules, and what in the model. A `withdraw` now gives up no row, and a `retire` only its own job's.

## Top-ups, erasures and moves

Negative seeds also top up, erase by tenant, column, age and redaction, accept losses, withdraw erasures, partition an archive anew, and move it by a further job. The model notes which promises each erasure has reached.
These actions add an invariant: if an audit passes before a sound flow, the flow needs no act.

| Fault that it found | Harm |
|---|---|
| A shard had two releases of the same rows, and only one's files were left. | A sound source was refused after a compaction. |
| A job lacked a column that an open erasure redacts. | The worker's task broke off. |
| `erase` passed over its own job's obligation, whose home had not followed `archive.path`. | The next audit failed. |
| After an erasure, a whole export had fewer rows than were released. | It was refused, and rows were called lost. |

All are fixed. It missed two wrong VERIFIEDs that a tester found, both top-ups during an open erasure, as the next section explains.

Of 20,000 sequences, 9 broke an invariant. They held 4,499 top-ups, 8,257 erasures, 2,428 accepted losses and 2,259 moves, and took 19 minutes on 4 to 6 cores of a busy machine.
One failure was the last fault above, and in two the model missed a promise that an erasure rightly reaches. The other six were faults of the product, and are fixed:

| Fault | Mended by |
|---|---|
| After a change of the shard count, `erase --gone --shards` accepted a tenant of another shard. | [accepting-losses.md](accepting-losses.md) |
| Retired rows that were VERIFIED again were plain `extra` in another job. | The advice now says to keep them. |
| After a restore, released keys in a byte copy were listed to be kept, and not refused. | A certificate's lost manifest no longer hides that of the release. |
| In two seeds, a bad edit of another job of the archive made `erase` refuse. | The erasing job reads for it. |
| `erase --gone --shards` was recorded beside misplaced rows, which no digest proves. | It is refused. |

## A second reader's review of the model

- **The two missed VERIFIEDs were a gap in the actions.** Each needs an open erasure, a top-up and one particular flaw in a selected row, which chance hardly brings together. One action now does that.
  Planted again, the redacted late row gives a wrong VERIFIED in 10 seeds and the duplicate in 3, in runs that were stopped before they had finished the default 300.
- **The check of byte copies had become too loose.** It knew a home's files only while the home had its first node and those files were still there. It now takes the checksums of whichever node the home has.
  It still asks the ledger where the home is, so it cannot see a home that has moved wrongly.
- **No invariant spoke of surplus rows,** and the model even owed those that an erasure had hidden. A released shard may now pass an audit only with keys that a verdict has compared, an open erasure hides or an act has accepted.
  That is not checked for a job whose run was paused or killed, since the operator has not read all its verdicts.
- **A bundle's audit was judged by later withdrawals,** and a restored bundle forgot its own.

A second new action announces two erasures, withdraws one, and restores a backup. Within 2,200 seeds, the changed operator found:

| Fault | Outcome |
|---|---|
| Erased rows that came back passed the audit where two records had the same rows. | Fixed |
| A selected row beyond the range, in a file of another schema, crashed the worker's task. | Fixed |
| A whole export became the heir of an empty remainder only, so a withdrawal left the release unproved. | Fixed |
| A withdrawal can fail a sound archive if the erasure had also selected late rows. | Fixed, but for two [known issues](../docs/guarantees.md#known-issues) |

## A third reader, and 20,000 more sequences

**One exemption hid a loss.** The model let an erasure reach any archive that had its rows once they were not at their home, just as the product did. Both have lost that rule ([erasures.md](erasures.md#an-erasure-follows-its-rows)).
The exemption for a withdrawal beside late rows is gone too, and that for a whole export now needs selected rows to have gone. The others excuse only refusals, or rows that no source had.
Two gaps are left to fixed tests. The model lets an open erasure apply at the path where it was announced, even after a move, and it counts as given up whatever `erase --gone` names, even while the source has it.

Of these 20,000 sequences, 16 failed. None passed a loss.

| Seeds | Fault | Outcome |
|---|---|---|
| -9373 | Redacted values came back, and a certificate of other terms admitted them. | Fixed |
| -2151, -3645, -4550, -7970 | A verdict stood in only for a remainder, so a withdrawal and a compaction left the release unproved. | Fixed |
| -2410 | A repeated release did not share the heirs of the first. | Fixed |
| -8518, -8851 | `--gone --match` used a tally of other slots, or one from before an accepted loss. | Fixed |
| -7813 | `erase` refused erased rows that had been verified again before any release. | Fixed |
| -4466 | A chain moved no home of certified rows that were compacted with unverified ones. | Fixed where earlier files tell them apart, and otherwise a known issue |
| -5514 | A rewritten copy listed a released key as `extra`, marked to be kept. | Open. The likely cause, unconfirmed: the same command then moved the home into that copy, and the model judges the list by the new home. |
| -2810, -7707, -8364 | The model did not know that a tenant which the map has dropped is accepted with its former shard, that a hidden duplicate stops a top-up, or that a count of 0 can end a blank. | The model was mended. |
| -5287, -8304 | The operator damaged an empty text, and crashed. | The operator was mended. |

## The last 20,000

The model lost its exception for copies together with the product, and `--despite-source` is gone. On `7913a91c` and the few commits after it, the same 20,000 sequences took 15 minutes on 6 threads, and 3 failed.
None deleted a last copy or passed a loss. Each is now a test that is expected to fail.

| Seed | Fault |
|---|---|
| -4466 | As above: the audit fails a sound archive after a chain. |
| -5514 | As above: a released key is listed as `extra`, to be kept. The same command releases the shard that moves the home into that copy. |
| -6560 | New in this run. A certificate's loss was accepted, an uncompared row arrived, and an erasure was carried out. The audit then called the sound archive `unaccounted`. We did not find the cause. |

## What it leaves out

- Rows that were never VERIFIED and that the operator's own export drops, and rows that are deleted without passing the gate and then lost by the
  archive. No audit covers those.
- Releases that a backup or a bundle has forgotten. Only "keep" and the inputs of the audit's exit code 3 are checked, and the operator
  discards their printed lists.
- The command line, a bundle's ZIP file and seal, S3, mounts, expiry, states of earlier releases, and types other than `int` and `string`.
- Rot in a source, or in an archive that several jobs share. Only an audit reads a file afresh, and only for its own job.
- Tables and databases.
- Faults of nodes and networks, which are the simulation's.
