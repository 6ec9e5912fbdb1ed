# An RDS export passed though no report spoke of it or of the table

**Found by** the tester of the clients and connectors (a model).

**How it showed.** With only a report on other tables, the shard was released.

**Cause.** Each report was judged alone, and only a status that was given could object.

**Fix.** Where any report lies at an export's root, one must speak of the whole export or of the table, unless the table is counted as empty.

**Cost.** Two short listings for each export's root.

**Test.** `ListingCheckTest.believesWhatRdsReports`. Its case of a similarly named table that failed now also reports the job's table as COMPLETE, since silence no longer passes.
