# The drop script gives up beside an autovacuum (open)

**Found by** the tester of the fixes to databases (a model).

**How it showed.** While autovacuum worked on the table's TOAST table, the script ended after 30 s with "the table is in use". 0.7.0's script dropped it.

**Cause.** To avoid deadlocks, the script now waits for less than `deadlock_timeout`, and PostgreSQL cancels an autovacuum only for a waiter that has waited that long.

**Fix.** None yet. It could wait longer while only autovacuum workers hold the lock.

**Cost.** The script has to be repeated after the vacuum.

**Test.** None yet.
