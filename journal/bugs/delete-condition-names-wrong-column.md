# The licensed DELETE named the job's column, not the database's

**Found by** a tester who followed up the leads (a model).

**How it showed.** With `source.names: {ts: inserted}`, `release` licensed a DELETE "with ts < 10", and the database had another column `ts`.

**Cause.** `License` took the name from the job's range.

**Fix.** The condition in a licence, and so in new receipts, goes through the source's `names`.

**Cost.** None.

**Test.** `SafeAdviceTest.theLicensedDeleteNamesTheDatabasesColumn`.
