# An audit counted rows that Spark had deleted

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** A file was added under its absolute path, and Spark removed it as `file:/...`. The audit still found its rows.

**Cause.** Actions were matched by their spelling. Spark qualifies paths first.

**Fix.** Actions are matched by the file that they name, and two spellings for one live file refuse the table. That includes a checkpoint's tombstones.

**Cost.** A worker reads each checkpoint's column of removals once.

**Test.** `DeltaReadingsTest.aRemovalSpellsItsPathAsTheAdditionDoes`.
