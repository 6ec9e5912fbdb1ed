# After an erasure, a late row in a table had to be exported alone

**Found by** a developer (a model), as a gap in [the fix of `late_row_blocks_table_source`](late-row-blocks-table-source.md).

**How it showed.** The table was the source, and still had a row that had been erased from the archive. A late row in that slice was refused, although it was archived.

**Cause.** `StoppedScript` took the archive's later rows to be those beside the whole release.

**Fix.** It also tries each remainder of that release. After an accepted loss, the gate still keeps the table, which may have the last copy.

**Cost.** None.

**Test.** `ChangedTableTest`
