# Spark could not read a released Iceberg int

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** An imported file stored an int as UINT8. The table passed, and Spark failed on it.

**Cause.** An integer passed if its bits fitted the table's type.

**Fix.** `StoredForms` lists the stored types for each table type and engine.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
