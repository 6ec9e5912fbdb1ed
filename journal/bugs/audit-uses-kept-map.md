# An audit uses the kept map

**Found by** the second tester of the ledger (a model).

**How it showed.** It passed a job file with another map, and refused a workspace that the given map had gained.

**Cause.** `AuditRule.answers` asks `Placing.mayGrowInto`, which is true of any two maps.

**Fix.** The kept job runs only if it places every value of the given rule alike. Any other rule is held against the releases, and runs as a copy.

**Cost.** An audit with a grown map records nothing in the job until a `verify` has taken that map.

**Test.** `AuditWithMapTest`, and `AuditRuleTest.theKeptJobAnswersOnlyAJobFileThatSaysNoMore`.
