# An unreadable table stopped other shards' releases

**Found by** the tester of the fixes to databases (a model).

**How it showed.** One shard's table was locked, or its user had lost `SELECT`. A release of two shards then gave neither a script.

**Cause.** The gate took any outage for one of the whole request, as it is for a store.

**Fix.** A table's outage refuses only its shard, as long as another passes, and the command still exits with 3. When only such reads are left standing still, the gate leaves them behind.

**Cost.** None. `offenders --all` still needs all its tables, since a list with a shard left out would look complete.

**Test.** `FreshReadsTest#aTableThatCannotBeReadStopsNoOtherRelease`
