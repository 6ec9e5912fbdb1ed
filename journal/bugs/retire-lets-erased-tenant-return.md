# After `retire`, an erased tenant became owed again where 0.8.0 had refused

**Found by** a tester (a model). No version had the bug.

**How it showed.** A tenant was erased under 0.8.0, or given up with `erase --gone`. A late row made the operator retire that act. A later whole export with the tenant's rows and a late one then passed the gate.
So did a top-up of the erased rows in a shard without a release, whose audit also passed a restored backup.

**Cause.** [The stop](../rows-without-a-list.md) had replaced three searches for such rows. It is stronger than they are until it is retired, and nothing afterwards.

**Fix.** The searches run again, behind the stop. They run for a remainder that is from before format 12, or whose keys no verdict has shown to be unique, which holds for every acceptance.

**Tests.** `UnlistedRowsTest.aWholeExportThatHasThemAllIsRefusedEvenThen`, and in `FormerErasuresTest`, `norDoesAnExportMakeThemOwedAgain` and `theRowsOfAClosedOneStillFailTheAudit`.
