# A reason alone waived a risk that nobody had seen

**Found by** a tester (a model).

**How it showed.** The gate named one job. A second job's archive then lost a file, and a bare `--waive` for the first printed the second's last copy.

**Cause.** A waiver without names answered any number of risks of one kind.

**Fix.** A reason alone answers nothing. [The design](../marked-risks.md) has the options that lost, and the costs.

**Test.** `WaiverScopeTest.aReasonAloneOrANameWithoutItsMarkAnswersNothing`.
