# A gate passed after another table's archive was reported absent

**Found by** a model, as the tester of a fix (`gate_outlives_absent_archive`).

**How it showed.** A gate had proved another table's rows. An audit then reported that archive as absent, and the gate still passed.

**Cause.** [The first fix](gate-outlives-other-tables-loss.md) listed two kinds of news, and an absent folder was neither.

**Fix.** Each failed audit, each new kind of warning, a changed lifetime and a void became news too.

**Test.** `DisguisedArchiveTest.aLossThatIsReportedStopsAGateThatHasProvedTheRowsAlready`
