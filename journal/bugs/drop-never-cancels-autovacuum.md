# The drop script gave up beside an autovacuum

**Found by** the tester of the fixes to databases (a model).

**How it showed.** While autovacuum worked on the table's TOAST table, the script ended after 30 s with "the table is in use". So it did for the default partition, and for a table that a foreign key refers to. 0.7.0's script dropped it.

**Cause.** To avoid deadlocks, the script had come to wait for less than `deadlock_timeout`, and PostgreSQL cancels an autovacuum only for a waiter that has waited that long.

**Fix.** Every tenth turn waits for longer (`PoliteDrop`). It first takes a lock that only maintenance conflicts with, then all exclusive locks with the short wait, and only then waits for TOAST.
Waiting long whenever only a vacuum holds a lock would have raced with the application's next statement.

**Cost.** Queries of the parent wait for `deadlock_timeout` while a vacuum of TOAST is cancelled. A user who may not lock all those tables still has to wait for the vacuum.

**Test.** `AutovacuumTest`
