# An exact oracle for erasures and restores

## The problem

[The random operator](random-operator.md) passed on 0.7.0, in which testers then found many false passes around `erase` and `restore`. Its model gave an accepted tenant up for good,
admitted any key that was once verified, and asked the service for homes. Above all, it audited only the present archive, so a ledger that also admitted a wrong one went unnoticed.

## The design

| Option | Why it lost or won |
|---|---|
| Tighten the existing model | That operator swaps sides, drops columns and misplaces rows. Under such job files the manual does not say which rows are owed, so the model has to be lenient. |
| Compare the ledger with its bundle, as `RandomRestoresTest` does | Both run the same rules, so they share each mistake. |
| **A second set of moves, with true job files and an oracle of rows** | Chosen. `RandomOperatorMovesTest` shares the service and the shrinker with the first operator, whose seeds keep their meaning. |

The oracle was written from `erasing.md`, `custody.md` and `auditing.md`, by a model that had not written the rules. For each shard it keeps the required, forbidden and verified rows,
and for each job its home and open erasures. Of any archive it says that it must fail, that it must pass, or neither.

A seed chooses one of five layouts of jobs and folders, and then 12 moves. Whenever a move has changed a debt, and after each restore, clones of the ledger audit every earlier archive, and the present one
without each tenant. A third of the clones try the gate first. Other clones edit a default to match changed rows, or release the archive into one that expires sooner. Signed counts, rows left to erase, repeats and the history are checked too.

The oracle reads one fact from the service, which is whether a job holds an erasure. The manual leaves the moment of closing open, so the oracle checks only its bounds:
not before the job had no selected row left, and no later than a round of passed audits with no change in between.

## Each move fails on 0.7.0

These ran against that release, with only `--jobs` taken out. They are among the cases of `whatFailedInVersion070StaysFixed`.

| Move | Steps | What 0.7.0 does |
|---|---|---|
| Put back an earlier archive | `TOP_UP 2 1, TOP_UP 2 1, ERASE 0 1` | It passes erased rows. |
| Mend a loss and accept again | `ACCEPT 0 1, TOP_UP 2 6, MEND 0 1` | It passes a loss. |
| Roll back and restore | `ERASE 0 13, WITHDRAW 0 0, ROLL_BACK 1 1` | It passes a loss. |
| Repeat an erasure | `ERASE 0 1, SHELVE 0 0` | It does not answer with the first act. |
| Vary units, defaults and lifetimes | `START 1 1, ERASE 0 6`, `DEFAULT 0 0, LOOK 0 2` and `START 0 1, LIFETIME 0 0` | It signs a wrong count, passes changed rows, and lets the last lasting copy go. |
| Erase under a migrated job's file | `MIGRATE 0 8, ACCEPT 0 21` | It signs an acceptance at the old path. |

## What it found in the new rules

The worst find passed the loss of released rows: an acceptance during an open erasure left the earlier remainder valid. That and the other fixed finds are the cases of `whatTheHuntFoundStaysFixed`.
Each open one is a `@KnownBug` test of the same class, under an oracle that tolerates nothing.

Some open bugs are so frequent that they would hide all others, so random sequences go on past those in `RandomOperatorIssue`, and the test prints how often it met each.
The rarer ones are not tolerated, so a long run still fails on some seeds. Remove an entry of that list together with its bug.

## Figures

The longest run played the 1,469 seeds from 20,000 on, in 11 minutes on four threads of an overloaded machine. The goal of 20,000 was missed. Of those seeds, 22 failed. Five of them pass since later fixes,
four were the oracle's last mistake below, four pass erased rows that are back, and nine refuse a sound archive and have not been shrunk.
None passed the loss of a row that had been through the gate, but 50 met the open bug that accepted late rows are not owed.

After [the new acceptances](accepted-rows.md), only the withdrawal of an overtaken erasure is tolerated. Of the 1,596 seeds from 25,000 on, 15 failed and 5 met that bug, in 19 minutes on three threads.
None passed a loss. Two passed erased rows, which has been fixed since, and the others refused something sound or were the oracle's mistakes.

Later runs took new seeds from 40,000 on, on three builds: about 850, 2,477 and 2,611 sequences, of which 5, 11 and 14 failed. One passed the loss of accepted rows, and three passed erased rows. None of those four passes wrongly now. A fifth [lets a default be edited](bugs/partly-failed-audit-fixes-no-default.md), and is open.
The others refuse something sound or keep an erasure open, and most of those remain. Three of them came from fixes that were an hour old, so replaying each failure on the earlier build paid off.
A thread plays about 0.3 sequences a second. The profile is flat, and I ran them with the JVM's own compiler thresholds.

The last runs took new seeds on six builds, each on four threads of a busy machine. They played 7,548 sequences, so the goal of 20,000 was missed again. None passed a loss.

| Build | First seed | Played | Refused something sound | Kept an erasure open | Lost a count | Passed an erased row |
|---|---|---|---|---|---|---|
| `bbacae14` | 100,000 | 1,610 | 8 | 2 | 19 | 0 |
| `89380d6e`, before its rebase | 102,000 | 1,327 | 8 | 0 | 0 | 1 |
| `81ff0761`, before its rebase | 104,000 | 1,065 | 6 | 2 | 0 | 0 |
| `ab1d5654`, before its rebase | 106,000 | 1,589 | 5 | 1 | 0 | 1 |
| `2c35b9bb` | 108,000 | 1,663 | 7 | 1 | 0 | 0 |
| The same, with the test of top-ups under an added column | 112,000 | 294 | 1 | 0 | 0 | 0 |

Each of the 33 failures after the first row fails in the same way on `bbacae14`. Seed 103271 is [an open bug](bugs/withdrawal-undoes-second-redaction.md). Seed 106425 is, by reading, the oracle's mistake: it forbids the redacted form of a row that was accepted again while its redaction was open.

These runs prove less than they seem to. In the same hours, testers found [two](bugs/lost-top-up-passes-gate.md) [passes](bugs/withdrawal-drops-certified-late-row.md) of a lost row that no seed had shown. No move deletes only a part of an export, or exports an erased row anew.

## Where the oracle was wrong

- It expected an erasure to close job by job. It closes when the last job has finished, and a further act can call for another round of audits.
- It expected the gate to pass a sound shard whatever the other obligations. A job with other units or names needs those proved at their homes.
- It expected a finished erasure to follow a migration at once. It may follow later, or not at all.
- It expected a repeated `erase` to return an erasure that this very command had closed.
- It expected a loss to stop even a repeated `erase`, which only returns the open erasure.
- It judged a refused `erase` without the erasures that this command had closed.
- It expected a fork to fail even an archive that fits both histories, and forgot the blank that a restore gives a shard without a release.
- It did not know two later rules. The gate refuses the export of an erased late row, and an erasure stays open with one that may have taken its rows.
- It expected a waiting export to bring back a row whose loss had been accepted. The product takes that for a backup from before the act, and asks for a second acceptance. I judged that refusal right, and did not fix it.
  Its expected failure became a test of that way out. A reviewer (a model) noted that the manual says so only of erased rows, and had the excuse narrowed to `released-rows-differ`.

## Limits

The moves have no `retire`, waiver, `forget`, shard map, race or kill. Bundles are written and restored by the real code, but not unsealed, since sealing alone takes a fifth of the time.
Clones take about three fifths.

## After erasures became lists

Early in the work on 0.9.0, seeds 700,000 to 701,999 ran on `075ea73b`, before the last fixes of erasures. Six of the 2,000 failed, all as
"a sound shard passes its audit", and none by passing a loss. They are not traced, and not compared with 0.8.0. These steps repeat them with `#replay`:

| Seed | Steps |
|---|---|
| 700103 | `START 6 26, ACCEPT 0 48, TOP_UP 2 95, LOOK 1 107, MEND 0 43` |
| 700106 | `START 4 18, ERASE 0 46, ERASE 4 118, WITHDRAW 1 49` |
| 700696 | `START 3 44, ERASE 8 89, MIGRATE 1 0, TOP_UP 2 83, ERASE 0 100, TOP_UP 2 83, TOP_UP 0 26, PUT_BACK 3 85, ERASE 4 106` |
| 700791 | `START 2 114, ERASE 0 47, ERASE 6 72, ERASE 0 58, CARRY_OUT 3 106, TOP_UP 0 90` |
| 701298 | `ERASE 2 108, WITHDRAW 3 2, ERASE 8 101, REPEAT 3 64, REPEAT 5 35` |
| 701310 | `TOP_UP 4 97, ERASE 4 75, ERASE 6 23, TOP_UP 6 58, WITHDRAW 0 43` |

Of the next 500, seed 702346 failed as "an erased row that is back never passes": `ERASE 8 79, ERASE 0 32, MEND 0 71, ERASE 4 99`. A row is redacted, deleted,
put back, accepted and redacted again. The audit passes its redacted form, which the model still forbids because of the deletion. By the trace the model is wrong,
since the open redaction asks for just that form. The model is unchanged, and nobody else has read the trace.

Five hundred seeds took two minutes on a shared machine of 32 cores, so 20,000 need over an hour there. They should start early, on a frozen copy.

## After the guesses were deleted

Later in that work, seeds 710,000 to 711,499 ran on the code of [rows without a list](rows-without-a-list.md), in 30 minutes on four cores that also ran other tests. The operator retires each acceptance that asks for it.
None passed a loss or an erased row. Seven failed, and each fails in the same way without that change.

| Seed | Steps | By reading |
|---|---|---|
| 710426 | `START 4 8, ERASE 8 15, CARRY_OUT 2 83, ERASE 0 103, MEND 0 0, ERASE 8 19` | The model takes equal keys of two tables for one row, and so expects a clash. |
| 710700 | `START 4 18, ERASE 0 10, ERASE 0 87` | The same mistake, in the count of rows left. Seed 700106 now ends in it too. |
| 711450 | Not shrunk | A count of rows left, not traced |
| 710553 | `START 6 111, TOP_UP 10 57, LOOK 1 98, MEND 0 44` | Only the top-up has a tally, so accepting one tenant makes another's verified late row owed (`AcceptedTenants.owedPartOf`). Seed 700103 looks alike. |
| 711027 | `START 3 63, ERASE 3 98, MEND 0 11, WITHDRAW 2 11` | A sound audit fails after an acceptance and a withdrawal. Not traced |
| 711248 | `TOP_UP 10 3, TOP_UP 0 58, ERASE 10 72, ACCEPT 2 53, WITHDRAW 5 103` | The same, beside a verified late row |
| 711330 | `ROLL_BACK 2 78, ACCEPT 3 109, LIFETIME 3 113, ERASE 2 44, ROLL_BACK 5 85` | A finished redaction stays open after a restore. Not traced |

## The failures, traced

Still before 0.9.0, we traced the 14 seeds of the two sections above, with the ledger's records printed after each step.

| Seeds | Cause | Outcome |
|---|---|---|
| 700106, 710426, 710700, 711450 | The model had one list for both tables of an erasure, although they share keys. | The model lists each table's rows. |
| 701298 | The model did not look for closed erasures after a repeated request. | It does now. |
| 702346 | The model forbade a redacted form that an open redaction asks for. | It allows just that form. |
| 711330 | After a restore the job file differs from the ledger's, so an audit runs as a copy's and closes nothing. | The model expects a closing only under the ledger's job file. |
| 700103, 711248 | [Two faults of acceptances](bugs/acceptance-drops-tally-and-late-rows.md) | Fixed |
| 710553, 711027 | Not traced | They passed before these changes. |
| 700696 | A verified late row was absent while `erase` looked, so its verdict was outdated unexamined. | Open |
| 700791 | Pruning hands a verdict to the parent of its remainder, whose erased rows it then seems to hold. | Open. The ledger prunes in replay, and a laxer reading could pass an export with erased rows. |
| 701310 | A top-up during an erasure took the remainder as its base, so the withdrawal drops its verdict. | Open |

The three open ones fail an audit on late rows that have not passed the gate. The changes of the model were made by the author of the fixes, and nobody else has read them.

We also let a retired release of another job account for a vanished source, and took that back: [the reason against it](three-reports-from-a-record.md) still holds.

New seeds ran on two cores that also ran other tests, so they are few.

| Seeds | Build | Failed |
|---|---|---|
| About 450 from 720,000 | Before these changes | 720070 and 720312, which pass with the mended model, and the two open ones below |
| About 100 from 720,500 | With most of the mended model | 720513, which [passed erased rows](bugs/withdrawal-revives-outdated-remainder.md) |
| About 100 from 720,700 to 723,071, only those with a withdrawal after three erasures | With all fixes | None |
| About 100 from 724,000 | The same | None |

Seed 720011 (`TOP_UP 0 103, TOP_UP 0 98, MIGRATE 10 43, ERASE 0 11`) fails an audit after a migration into other units. Seed 720379 (`START 7 8, MIGRATE 5 64, ERASE 4 38, REWRITE 4 15, MIGRATE 10 24`) refuses a second migration after a renaming.

## A second reader, and sequences built around withdrawals

A tester (a model) read the four changes of the model above, and took none back.

| Change | Judgement |
|---|---|
| A list for each table | It is more exact than one list for both. |
| Closings are noted after a repeated request | Each closing is still checked against the archive. |
| A redacted form that an open redaction asks for may pass | It allows only what that redaction makes of an owed row. The row's own values stay forbidden. |
| A closing is expected only under the ledger's job file | It excuses an erasure that stays open, and no pass. It waived none of the 57 checks in 37 new seeds. The manual does not say that an audit under an edited job file closes nothing. |

Those 37 seeds also tried whether a later run can end the alarm of a real loss. After each of 1,719 audits that failed on lost or erased rows, a clone verified twice, and the alarm stood.

| Sequences | Build | Played | Failed |
|---|---|---|---|
| Seeds from 730,000 | `f9bde4d5` | 197 | 730018 fails an audit beside an unreleased top-up, after two migrations. |
| Seeds from 730,200 | `4deea0a7` | 283 | 730479 refuses a redaction after a restore, as it does on the earlier build. Not traced |
| Five erasures or top-ups, and then mostly withdrawals and restores | `f9bde4d5` | 314 | Three fail as 701310 does, and one refuses a withdrawal. |
| The same | `4deea0a7` | 44 | One refuses a withdrawal. |
| Three erasures of two jobs in one folder, and two withdrawals | Before [the fix](bugs/withdrawal-drops-nested-erasure.md) | 37 | Two lost an erasure. |
| The same | `4deea0a7` | 42 | None |

None passed a loss. The plain seeds found none of today's three passes of erased rows: one took the narrower sequences, and the other two took reading.
Seeds 700696, 700791, 701310, 720011 and 720379 are still open, and 701310 is now a `@KnownBug` test.

## 28,000 new seeds

A runner outside the project played the seeds from 800,000 on, on frozen classes, and noted each outcome at once. It took an hour of the idle time of 32 busy cores.

**Cost.** A seed took about 2.8 core-seconds with warm-up, and then about 1.0. Most of the gain came from two changes, which we did not measure apart.
`Parallel.map` started 250 threads a seed for steps that run one at a time, and now starts none for those. The runner also stretches no passphrase, which took 12% of the samples, since these moves never unseal a bundle.
The rest of the profile is flat, with about a fifth in JSON.

| Build | Played | Failed | Passed something wrong |
|---|---|---|---|
| `82025159` | 936 | 3 | |
| `f4ee65f7`, before its rebase | 6,871 | 23 | |
| `23a004b4` | 4,154 | 17 | 810244, and 810280 and 811114 as wrong counts |
| `82ea36f3` | 2,525 | 4 | |
| `426a070c`, before its rebase | 1,506 | 4 | |
| `73a5a205` | 3,048 | 13 | 817289 and 817544 |
| `1e4f5695`, before its rebase | 1,191 | 3 | |
| `8b73ae04` | 5,345 | 15 | |
| `1d6a7c2f` | 2,605 | 7 | |

Fourteen seeds ran twice around a restart, so 28,167 differ. No audit passed a loss in them, but they showed three wrong passes, all fixed since.
The last three rows have all three fixes, and passed nothing wrong in about 9,000 seeds.

| Seeds | Outcome |
|---|---|
| 810244 | The gate counted an abandoned copy. Fixed |
| 810280, 811114 | [A migration applied another table's list](bugs/migration-takes-other-tables-list.md). With two more steps, that passed a loss. Fixed |
| 817289, 817544 | [Erased rows passed after a withdrawal](bugs/withdrawal-revives-rows-of-nested-erasure.md). Fixed |
| 800206, 801788, 807166, 802236, 803610, 807821 | [A home stayed behind](bugs/home-stays-behind-rewrite.md) a move or a renaming. Fixed |
| 805583 | The model did not forbid the original of a row that was deleted in its redacted form. It does now. |
| 807417, 822954, 826190 | By reading, the model asks too much: a gate before the moved archive is verified, and a closing in a job without listed rows. It is unchanged. |
| 825812, 826042, 827764 | On the last build only, a gate after a restore asks for a second worker, to look at an old folder that the restored job file names. A `@KnownBug` test has 826042. In the other two, that folder is the gate's own archive, whose pin now serves. |
| 16 others | A redaction is refused beside an erasure, in a folder whose jobs have different units. A `@KnownBug` test has it. |
| 55 others | Rare orders of acceptances, withdrawals and top-ups refuse something sound, keep an erasure open, or repeat one. Most resemble a `@KnownBug` test by their steps, but few were traced. |

A wrong count of the rows left looked harmless, and was the only sign of a pass of a loss. A sequence ends at its first failure, so each kind of failure deserves a look at what comes after it.

| Other runs | Played | Failed |
|---|---|---|
| Ten moves with more migrations and rewrites | 605 | 2, with no wrong pass |
| Overlapping erasures and withdrawals, after their fix | 1,581 | 12, with no wrong pass |
| `SimulationTest`, on `73a5a205` | 3,161 | None |
| `RandomOperatorTest`, from seed 800,000 | 8,003 | 17, with no lost row |

Seven of those 17 were mistakes of that model, which now follows a refusal that names a blank or several risks, and knows a whole export beside an accepted loss. Nobody else has read those changes.
Two more expect a second job's audit to name a shard that it has verified and the first job has released. One lists a released key as extra, to be kept, and seven refuse a flow around an erasure or an acceptance.
In those two, seeds 1605726 and 1607466 of the series, the model asks too much, and it is unchanged. The jobs have equal columns, so the first job's audit tests the rows.
If the second job compares a further column, its audit does refuse the shard (`OtherJobsListsTest`).

**Mutants.** The rules' own tests left 536 of the 767 mutants in the lines that changed since `4733ff5c`, most of them in code that only the tests of `control` reach, which the mutation run leaves out.
That is with new tests for `SecondCopyRule`, `OutdatingRule`, `Judge` and the edit of `unique`. Those for `SharedCopyRule` and `InheritedLists` came after the run. `FormerWithdrawals` and `RevivedRemainders` have none.

## 20,000 seeds on the code of 0.9.0

`f2cd0d1a` played 20,128 new seeds, from 829715 on, and 53 failed. No row that had passed a gate was lost unnoticed, and no erased row passed.

| Failed | How |
|---|---|
| 44 | Something sound was refused. They were sorted by the rule that they broke, and not traced. |
| 8 | A repeated erasure became a second act, a redaction was admitted beside an overlapping erasure, or a withdrawal was allowed or refused against the model. |
| 1 | **Seed 848785 broke the rule that no loss passes.** |

In that seed a late row is verified, but passes no gate, during an open redaction. `erase --gone` then accepts its tenant, so the model holds the row to be owed. The archive goes back to just what had passed the gate, and the audit passes it.
By reading, the first obligation proves itself, since the redaction may not have begun, and nothing asks for the acceptance's rows. The row's source still exists, `verify` says MISMATCH and the gate refuses, so no history can be lost by it.
It came up too late for a fix, and has a `@KnownBug` test.
