# The gate did not see doubtful acts that 0.7.0 had shelved

**Found by** a developer (a model), by reading.

**How it showed.** After 32 further erasures, the gate printed the last copy of rows that a twin had freed.

**Cause.** The gate read only the acts in the ledger.

**Fix.** The upgrade puts a doubt on each reduced obligation of a job with shelved acts. The first gate or audit reads the volumes, and records what it finds in its place. The refusal names the act.

**Cost.** Each job's volumes are read once more. If they were lost before that, the gate refuses and the audit warns.

**Test.** `FormerStoriesTest.theGateKeepsTheSourceAndNamesTheActWithoutAnyAudit`
