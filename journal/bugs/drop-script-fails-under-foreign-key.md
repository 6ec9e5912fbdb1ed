# The script could not drop a partition of a table that a foreign key refers to

**Found by** a tester (a model).

**How it showed.** No row referred to the partition, yet the script always failed, and PostgreSQL suggested an unguarded `DROP ... CASCADE`.

**Cause.** PostgreSQL keeps a copy of the key for each partition, which only a `DETACH` removes.

**Fix.** The script detaches such a partition in the transaction that drops it, and the server then checks that no row refers to it. The referring tables are locked as politely as the others, and event triggers on `ALTER TABLE` count as hazards. Any other dependent object is named without the server's hint.

**Options that lost.** Refusing the release would stop whoever releases a child table and its parent together, and drops them in turn.

**Test.** `GuardScriptTest.aPartitionThatNoRowRefersToIsDroppedUnderAForeignKeyWhichStays` and `aDropThatAViewStopsSuggestsNoCascade`.
