# A zero date in the range's column blocked a release

**Found by** a tester (a model), as `zero_date_blocks_release`. 0.7.0 has it too.

**How it showed.** The job read MySQL's `0000-00-00` as NULL, and its range had no `from`. The table was VERIFIED, but every release said `database-differs`.

**Cause.** The server selected that row, since it lies before any bound. The scanner took it for NULL and left it out, and a selected row that is not hashed must not be licensed.

**Fix.** The selection carries the text that stands for NULL, and the server leaves out the rows with exactly those bytes. The receipt then says that the table has other rows.

**Cost.** The selection of such a job changes with the upgrade, so its table may have to be verified again.

**Test.** `MysqlTest#aDateThatIsReadAsNullLiesInNoRange`
