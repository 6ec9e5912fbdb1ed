# One foreign key needed a `--sql-allow` for each partition

**Found by** a tester (a model).

**How it showed.** A release that allowed a cascading key by its name was refused for the copies that PostgreSQL had made for the partitions.

**Cause.** `SideEffects` listed each row of `pg_constraint` under its own name.

**Fix.** Each copy is followed to the declared key, and goes by that name.

**Cost.** Whoever releases one partition must now allow the declared name, and not the copy's.

**Test.** `GuardScriptTest.aForeignKeyIsAllowedForAllPartitionsByItsOneName`.
