# A trial of the last fixes of twins, deletions and erasures

Written for 0.9.0. A tester (a model) who had written none of these fixes read them, and tried them on the real programs.

## Two jobs on one copy

Verdicts and gates refused every twin that was tried. But [owed rows could move onto another job's copy](bugs/home-follows-onto-shared-copy.md) in four ways. Two came from fixes of homes that were sound by themselves.
If no job has ever had `unique: false`, the rule has no obligation to compare, and starts no task. `SharedCopiesTest.jobsWithUniqueKeysShareACopy` shows that such jobs pass.

Three sound cases stay refused, each with an expected failure and a known issue.

| Case | Why it was not mended |
|---|---|
| After a migration, only one job takes late rows | This is so with unique keys too, and the other job's audit then reports the late rows as surplus. A top-up would have to build on another job's digest, under another hash key. |
| A migration from another name of the old archive cannot repeat its release | The ledger would have to record that two names were one folder. |
| Two jobs cut the same files into other shards | Only a worker can compare the files of different pages, and the gate repeats this rule without reads. |

## The guarded deletion

On MinIO and SeaweedFS, with and without versioning, the script deleted 1,207 objects in two batches, some with blanks, `+`, `&`, `%` and accents in their names. It kept a file that the list lacked, and a second run changed nothing.
A kill [left late versions hidden](bugs/late-version-stays-hidden.md). No server here honours the time as a condition, so that is still tried only with a stand-in.

`GuardedDeletionTest` now shares three servers, generates its data in the test's JVM, and uploads with `curl`. Side by side on four loaded cores, in one run, its 24 cases took 235 s instead of 332 s. Each of three new cases takes about 12 s there.
Most of the rest is starts of the JVM and of the AWS CLI.

## Erasures

| Trial | Result |
|---|---|
| 0.8.0 withdraws two erasures around a third, and 36 more follow. The third's rows return. | 0.8.0 passes the audit, and today's refuses that shard alone. After an acceptance without the rows it passes, and fails when they return. |
| 0.8.0 withdraws one erasure, and closes another | The sound archive passes with no acceptance, and a backup fails. |
| An archive moves with a loss, which is accepted | A migration that drops a column is refused although the old copy is still there. A whole one passes, and a later loss fails. |
| Two jobs swap names in headerless CSV | The right deletion and redaction pass, and wrong ones fail. Both jobs refuse the erased row as a late one, and take another. |
| One erasure of two tables with equal keys, and a migration of one | The loss of a row that only the other table listed fails, and so does a backup. |

The three mended refusals, and the question about a folder's column, were only read.

No edit of an existing test in these fixes loosens it. The random operator's model now forbids a deleted row in its unredacted form too. That follows the manual, by which a deleted row is known by its key.
