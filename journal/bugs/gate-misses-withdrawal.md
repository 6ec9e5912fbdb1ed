# A gate under way missed the withdrawal of an erasure

**Found by** the tester of erasures under races (a model).

**How it showed.** A job's gate proved another job's rows by the remainder of an erasure. That erasure was withdrawn during the gate's listing, so its rows were owed again. The gate still printed their last copy.

**Cause.** The same as in [the gate that outlived a reported loss](gate-outlives-other-tables-loss.md), whose first fix had named only two kinds of news.

**Fix.** `TestedObligations` remembers all on which a test rested: the homes, the heirs and open erasures that may stand in for rows, and the warnings. The gate tests again if a home or a warning has come, or an excuse has gone. A new excuse outdates nothing, so steady erasures do not restart it.

**Cost.** One more walk over the obligations for each gate, on the leader, and another each time that they change under it.

**Test.** `OvertakenGateTest.rowsThatAWithdrawalOwesAgainStopIt`.
