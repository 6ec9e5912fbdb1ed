# A deleted row blocked the rest of its slice

**Found by** a model, as a tester of the first release of databases.

**How it showed.** The application deleted a released row before the script ran. The script stopped, and no new release passed until the row was put back by hand.

**Cause.** A changed slice counted as later rows, and a top-up could not have released rows among those.

**Fix.** Once a release has compared a table, later rows may overlap the owed ones (`BaseSearch`). Each must be in the archive, which must hold all owed rows and no others. So the table, or a new export of it, is VERIFIED and released again. A *changed* row is still refused, since the archive lacks its values, but it now only has to be moved out of the table. [The options](../replicas-and-changed-tables.md#a-table-that-has-changed-since-its-release) are in the journal.

**Cost.** Such a verdict reads the shard's archive up to four more times.

**Test.** `ChangedTableTest`
