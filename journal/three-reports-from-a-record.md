# Three reports from a record under faults

Session 1.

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
