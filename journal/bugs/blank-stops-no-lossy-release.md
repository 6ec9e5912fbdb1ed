# A release that the ledger had lost protected nothing

**Found by** the tester of backups, restores and upgrades (a model).

**How it showed.** A recovery lost a job's only releases. Another job then took that archive as its source without one column, and `release` printed all its files.

**Cause.** The gate tested only obligations with a digest, and a blank has none.

**Fix.** A blank is an obligation that no proof can meet. It stops every job that does not compare its columns, until a bundle, a verdict, a `withdraw` or a waiver answers for it. Stopping only sources that overlap its home would be a guess from folders.

**Cost.** After a restore or recovery, other tables' gates wait until the blanks are settled. Audits already did.

**Test.** `DisguisedArchiveTest.aReleaseThatTheLedgerMayHaveLostCountsToo`.
