# The DROP script followed a renamed schema

**Found by** a tester (a model).

**How it showed.** Two schemas were swapped while the script waited, and it dropped a table that it had never checked.

**Cause.** Each statement resolved the name again, and renaming a schema takes no lock on its tables.

**Fix.** The script keeps the locked table's oid. It counts only that table's rows, and rolls back if that oid outlives the DROP.

**Cost.** None.

**Test.** `GuardScriptTest#aTableThatGetsTheNameWhileTheDropWaitsIsKept`
