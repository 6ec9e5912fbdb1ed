# The jobs of an erasure

## The problem

0.7.0 guessed an erasure's jobs from folders, keys and ranges, read all of their files in the announcing job's units, and let one job count and finish for the others. Each of the three freed rows that nobody had named, or closed too early.

## Which jobs

| Option | Why it lost or won |
|---|---|
| Only the jobs that are named | Monthly jobs over one path read the very same files, so leaving one out is never right, and every existing script would break. |
| Also those with the same path | Two archives can share a path and skip each other's folders, while `{ws}` and `{tenant}` are different paths to the same files. |
| **Also those that read only files of a named job** | Chosen, as `Home.covers`. It is no guess: a job refuses every file below its top folder that it neither reads, skips, nor leaves to another value of a spelled-out folder. |

The old likeness now only makes `--jobs` mandatory. It could be widened to other top folders, since a wrong guess costs one flag. A job that comes later is reached by the same test, so no later job widens an erasure either.

## Which rows

Each job reads a selected column as it reads its own rows. For a job in the same files, the stored name says which column that is. For the announcing job, and one that was named for other files, the job's name for it comes first.
A job that does not compare the column cannot say in which unit its files hold it. Refusing would leave no way out, since a released job cannot gain a required column, so naming it is the operator's word.

As a second line, a record never gets two different remainders from the same erasures.

## Counting

A count covers all rows of a job's files, so that an erasure stays open for rows that no job has verified yet. Where jobs read the same files differently, that would count another job's rows in the wrong unit, and never reach zero. Then each counts only its range.
That goes for a job that was left out too: a tester showed that its rows kept the erasure open.
The total adds counts that share no row, and leaves out those that another includes. If jobs overlap in part, it is the larger, and the act says `exact: false`.

## Migrated archives

Only a release and an edit move a home, and 0.7.0 told them apart by whether the job's path had changed. An edit that is undone defeats that. A home now lists the folders that releases have vacated.
A mere flag lost: after a migration and then a manual move with a loss, the loss must still be acceptable at the new path. Homes of 0.7.0 go by the other jobs' releases, which a bundle lacks.

## A lost selector

An erasure of rows that nobody owes can only be closed by its selector, so without one it waits for a repeat. So does one that a later act could not apply, since that act's remainder still has its rows. The repeat has to be recognised.

| Option | Why it lost or won |
|---|---|
| Any later erasure by the same columns | The next day's request would close it. |
| A hash of the selection in the ledger | Anyone with the ledger could try out tenants. |
| **One byte of that hash** | Chosen. One other selection in 256 is taken for the repeat. The erasure then closes early, which frees no row. |
