# A migration that renamed the selected column freed every row

**Found by** a tester of the gate (a model).

**How it showed.** An erasure by a column with a default was open while a migration renamed that column. The new job then owed no row. With an
optional column, the erasure closed with all of its rows there.

**Cause.** The new files lacked the old name, so every row read as the default or as NULL.

**Fix.** Such a selector applies only to jobs that compare the column, list it as uncompared, or were named. A migrated job finishes only once its
rows from before the erasure are no longer found.

**Cost.** The erasure has to be repeated under the migration's job.

**Test.** `ErasureJobsTest.aMigrationThatRenamesTheSelectedColumnFreesAndClosesNothing`.
