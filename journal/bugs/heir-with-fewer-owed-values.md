# Two new kinds of heir lacked something that was owed

**Found by** the author of [the new acceptances](../accepted-rows.md), a model, on reading what they newly permit. No release had it.

**How it showed.** A job dropped a checked column and was topped up, and its audit then passed the loss of that column.
After a tenant was accepted beside many late rows, the audit passed without the rows of a withdrawn erasure.

**Cause.** An heir proves its parent. The top-up became the heir of a base with more columns than it had compared. The verified rows became an heir of the rows before the erasure, although they held only its remainder.
The random operator has too few tenants in a shard for the second case, and damages no dropped column.

**Fix.** A top-up stands in only for a base whose columns it compares. Verified rows stand in only for a record that they hold without an erasure's help.

**Cost.** None.

**Test.** `OutdatedRowsTest.aTopUpWithoutAnOwedColumnDoesNotProveIt` and `lateRowsBesideAnAcceptanceExcuseNoRowOfAWithdrawnErasure`.
