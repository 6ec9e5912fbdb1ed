# A second job licensed late twins if only its release named the table

**Found by** a tester (a model).

**How it showed.** Under `unique: false`, one job released an export, and its script emptied the table. Twins of all rows arrived. A second job certified the same export, and named the database only in the job file of its release. Its script deleted the twins.

**Cause.** Another job's release of the same files is harmless unless a table is at stake. The gate asked the kept job about that, but compared the request's table.

**Fix.** `SharedCopyRule.Tables` gives the rule the tables that this gate compares, and the job's own releases that have compared one.

**Test.** `RepeatingKeysTablesTest.theTableThatOnlyTheGatesJobFileNamesIsAtStakeToo`.
