# A pooler passed a standby's rows off as the primary's

**Found by** the tester of replicas and poolers (a model).

**How it showed.** Behind Pgpool-II with `disable_load_balance_on_write = off`, a release without `--sql` passed a table that had a changed and a late row. Its receipt named the primary.

**Cause.** One transaction was taken for one server. Pgpool sent the questions about the server to the primary, and the count and the rows to a lagging standby.

**Fix.** Every query on which a read rests now tests the server itself (`Sql.where`), on both engines. The test raises an error, since a mere filter would make the table look empty.

**Cost.** Such a pooler is refused unless it keeps the reader on one server.

**Test.** `SplitTransactionTest`
