# An upgrade or a new column blocked a half-deleted table

**Found by** the tester of the fixes to databases (a model).

**How it showed.** A script of 0.7.0 had stopped halfway through a table with `xml`, which was the source. After the upgrade, the rest was REFUSED. So was any half-deleted table after `ADD COLUMN`.

**Cause.** What is left of a release was known only by its slices' checksums. Those cover the table's bytes, which change with a new column, and now include the declarations of `xml`.

**Fix.** A survey of a released table also takes the digest of its rows, and the ledger keeps it. If the reader or the definition has changed, the table counts as released when that digest is a tail of the released slices.
Hashing only declarations that are hidden would have kept most checksums, but would not have helped with a new column.

**Cost.** `verify` now decodes and hashes a released table's rows, where it only took their checksums.

**Test.** `UpgradedTablesTest`, on a state that 0.7.0 wrote, and `StoppedScriptTest#aNewColumnIsComparedAndBlocksNothing`. The first also shows that no table which 0.7.0 passed wrongly gets a script again.
