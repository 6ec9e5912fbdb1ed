# No lookup by UUID found a released row

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** A file held UUIDs on both sides of `8000…`. It passed, and Spark's lookups found none of them.

**Cause.** We order UUIDs as the specification does. Iceberg's Java library orders them as signed numbers.

**Fix.** The bounds of the table and of each row group must hold in both orders.

**Cost.** Nearly every Iceberg table with UUIDs needs the cure or `notReadBy: [spark]`.

**Test.** `EnginesReadBackTest.noTablePassesForAnEngineThatMisreadsIt`.
