# An audit uses the kept map

**Found by** the second tester of the ledger (a model).

**How it showed.** It passed a job file with another map, and refused a workspace that the given map had gained.

**Cause.** `AuditRule.answers` asks `Placing.mayGrowInto`, which is true of any two maps.

**Fix.** Open. Run the kept job only if the given map is the kept one or an earlier one.

**Cost.** None.

**Test.** `scripts/known-bugs audit_passes_other_map audit_ignores_grown_map`, expected to fail.
