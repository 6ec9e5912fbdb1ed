# Three reports from a record under faults

Written for 0.9.0.

## The problem, and how it was traced

A record of uncoordinated operators on 0.8.0, with restores, had given three reports that nobody had traced: a run ended PENDING without a note, a run ended VOID, and a second job on the
same files failed a sound audit as `unaccounted`. The records themselves were gone. All three turned out to be faults of the product, and none of them could pass a loss.

Two new records of 240 s under faults showed none of the three. In one of them only 16 claims passed the gate, because each restore gives every unreleased shard a blank, and blanks stop the gates of related jobs.
Faults were not needed either. What found the reports was a narrower load without faults:

| Load | Showed |
|---|---|
| Three tables with twin jobs, a restore every 15 s or so, 150 s | PENDING once, VOID once |
| Plain, twin and live tables, restores four times as often, 150 s | PENDING once |
| Twin jobs again, 200 s | None of the three |
| Twin jobs without restores, 140 s | `unaccounted`, in four audits |

After the fixes, the second and the fourth load ran once more with the same seeds, for 140 s each, and the checker reported nothing. Such a record is not repeatable, so the deterministic tests are the evidence.

## PENDING without a note

A restore replaces a job that has no release. The new job starts counting above every number of the old one, so each waiting run counted as finished, and had no note.
The same held for a job that was forgotten and then verified again by someone else.

Carrying the waiting runs into the new job was rejected, since the bundle's job may differ from the one for which they were asked. From format 12 on, the new job marks all earlier runs as ended early,
and says why. That also serves a client whose run had ended just before the restore, and who had not yet read its verdicts.

## VOID at the end of a run

The first guess, from reading, was that a restore overtakes the run's `Finish` entry on its way into the log. A test that holds that entry back showed it, and the first fix fenced `Finish` with the job's revision.
Then the record showed that the guess was too narrow. There an erasure had been withdrawn, which voids two shards and leaves the revision alone. A run looks at its verdicts after its last round, and then releases,
closes erasures and tidies up. Any void in that time went unseen.

| Option | Why not |
|---|---|
| Fence `Finish` with the revision | It misses every void that leaves the job as it is. |
| Only add a note | A sound shard gets exit status 3, although the service knows that one more round would verify it. |
| Put each shard's generation into `Finish` | The entry would grow with up to 10,000 shards, for every run. |

The run now looks at its verdicts again as it ends, and `Finish` carries the sum of all generations. Generations only rise, so the sum shows any void that has overtaken the entry.
In both cases the runs stay in the queue, and are served again just as a new leader would serve them. After three repeats in a row they end anyway, so that a busy archive cannot hold a run for ever.

A void after the run's end can still reach a client before the verdict does. That is right, since `status` shows the present state and names the cause. The record's checker will go on reporting it.

## A second job's audit

Two jobs verify the same files. One releases a shard, and the operator deletes the source. The other job has no obligation of that shard, so its audit took the vanished source for a forgotten release,
and advised restoring a newer bundle, which could never help. The first guesses were a restore or a shared erasure, because the report came from a load that had those. Restores in fact hid the fault, since they kept releases rare.

Another job's open release now accounts for the source if all of this holds:

- The source's path, the archive's path and the pinned places of both are the same.
- The columns, key, shard rule and range are the same, so that the other job's audit tests the very same rows.
- The release's manifest has every file of this job's last VERIFIED. A lost manifest accounts for nothing.

Jobs that differ in their columns or range still get `unaccounted`. So does an audit of a bundle, which knows no other job.

## Other findings of these records

- An audit of only retired shards was signed as passed. That is the known `audit_of_nothing_is_signed_as_passed`.
- The checker reported a standing VERIFIED that was shown as REFUSED `file-damaged`, and later as VERIFIED again in the same generation. By reading, this is `JobState.shown`, which withholds verdicts while a live archive has
  an unreadable file. The checker allows that only beside a `doubt`, so it seems too strict there.

**Tests.** `OvertakenRunsTest` and `TwinAuditTest`.

## A tester's second look

A tester (a model) tried these fixes through the launcher, and then recorded clients under faults again.

| Tried | Result |
|---|---|
| The second job had listed a late file that the release lacks | A wrong pass, [now fixed but for markers](bugs/other-jobs-release-hides-late-file.md) |
| The other job retires its release | The second job is `unaccounted` again, and no act ends that. Trusting the retirement was rejected, because no audit would then test a release that the second job has forgotten. It is a known issue. |
| The count 0 and a mistyped path, on a released shard | VERIFIED, even beside a late file under the true path. The certificate names the released path and snapshot, the release printed nothing, and the mended job file found the late file. |
| A run with `release` is served again | The voided shard gets a second release, for its new certificate, as it would by a second command. The others get none. |
| A job of 0.8.0 that mixes an export with a table | With `direct: true` it is VERIFIED. Without, a shard that was released from its table is still VERIFIED by that release, and is not refused. |
| `plan` after a released table has been dropped | It reports a problem, since it knows no ledger. `--shards` leaves the shard out. |

`PartialRestoresTest` had failed once in its case `repeat`. That was no race. The commit lay between the one that made erasures lists of rows and the one that adapted their tests, in which `retire` took the place of that case.

### The records

With restores, the first two records passed only 10 claims and none. A restore gives blanks to the load's large idle job, and its blanks stop every gate. So the tester's copy of the load follows the
refusal's advice: it withdraws that job's blanks, verifies the other jobs that have some, and restores less than half as often. The checker is unchanged.

| Record | Load | Faults | Claims passed | Reports |
|---|---|---|---|---|
| 1 | Restores | 13 | 10 | A silence of 45 s, and an exit status |
| 2 | Restores, work store on S3 | 13 | 0 | None |
| 3 | Restores, with the advice | 13 | 7 | A silence of 47 s |
| 4 | Work store on S3 | 12 | 67 | A silence of 31 s |
| 5 | Restores, with the advice, work store on S3 | 13 | 24 | None |
| 6 | Plain | 15 | 122 | None |

- Each silence followed a restart that a majority needed. Records 1 to 4 ran in pairs on eight cores, beside builds and tests, and in the first the nodes took 12 to 18 s only to listen. That fits the known issue of starved control nodes.
  Records 5 and 6 ran singly, though not on idle cores, and the same faults took 17 and 20 s, just within the checker's 20 s. No record ran on an idle machine, so a slower start is not ruled out.
- The exit status was 0 for an audit of only retired shards. The manual says that `retired` affects no exit status, so the checker is wrong there.
- In record 6, the checker caught all 16 kinds of planted violation. In record 5 it counted 15, and reported the last under the label that it uses after a restore.
