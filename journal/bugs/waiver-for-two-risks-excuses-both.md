# A waiver for two risks excused its obligations from both

**Found by** a tester (a model).

**How it showed.** One waiver named a job's silent source for two obligations, and its last copy for one. When the other lost its file too, a plain `check` passed.

**Cause.** The act had one list of risks and one of obligations.

**Fix.** The act lists its obligations by risk, and an older act with several kinds of risk answers nothing. [The design](../marked-risks.md) has the options that lost, and the costs.

**Test.** `KeysAndReplicasTest.rowsThatAWaiverNamesForASilentSourceStillHaveALastCopy` and `WaiverScopeTest.oneListOfObligationsServesOnlyOneKindOfRisk`.
