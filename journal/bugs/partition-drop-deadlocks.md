# A partition's DROP deadlocked with a SELECT

**Found by** a tester (a model).

**How it showed.** The application's query of the parent was killed as a deadlock's victim.

**Cause.** The script locked the partition before its parent, and queries lock them in the other order.

**Fix.** The checks keep out only writers. The DROP waits in short turns, and gives way to a session that waits for it. [The options](../database-guards.md#dropping-beside-an-application) are in the journal.

**Cost.** A partition that writers keep reaching must be detached first.

**Test.** `GuardScriptTest#aReaderOfTheParentNeitherWaitsNorDeadlocks`, `GuardScriptTest#aWriterOfTheParentGoesFirstUntilThePartitionIsDetached`
