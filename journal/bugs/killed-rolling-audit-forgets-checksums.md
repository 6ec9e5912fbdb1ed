# A killed rolling audit forgot the checksums that it was to compare

**Found by** a tester (a model).

**How it showed.** `audit --reread` was killed. Its repeat read a rotten file and was cancelled, and the gate then printed the row's last sound copy.

**Cause.** The audit removed the oldest scans from the ledger, and kept their pages only in memory.

**Fix.** It first records each of those scans under an id that no chunk has. They then serve as any outdated scan does, until their files are read.

**Options that lost.** A flag on the kept result would need a new ledger command.

**Cost.** A rolling audit writes each scan that it outdates once more.

**Test.** `EarlierChecksumsTest.aRollingAuditThatIsKilledKeepsTheChecksumsForItsRepeat`.
