# A repeated acceptance hid the loss that the first had accepted

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** The answer of `erase --gone` was lost. Its repeat said only that nothing had changed, so the operator never saw that earlier lists must no longer be used.

**Cause.** The report went by the new act alone.

**Fix.** An acceptance that finds no difference names the last one that accepted a loss for the same reason, and repeats its warning. It stays an act of its own, since no record has the tenants that would show the two to be the same.

**Cost.** None.

**Test.** `InterruptedActTest.aRepeatedAcceptanceNamesTheLossThatTheFirstHasAccepted`.
