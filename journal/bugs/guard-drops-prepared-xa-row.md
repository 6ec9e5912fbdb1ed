# MariaDB's guard dropped the row of a prepared transaction

**Found by** the tester of replicas and poolers (a model).

**How it showed.** An XA transaction had prepared a late row, and lost its session. It was committed while the guard's DROP waited, and the row went with the table.

**Cause.** Such a transaction holds only InnoDB's locks, and under `autocommit` a `LOCK TABLES` takes none of those.

**Fix.** The guard turns `autocommit` off, and `innodb_table_locks` on. It now waits before it reads.

**Cost.** None.

**Test.** `GuardedDropTest#aPreparedTransactionWithoutASessionKeepsTheTable`. At first it passed without the fix, because the tests' servers read uncommitted rows by default.
