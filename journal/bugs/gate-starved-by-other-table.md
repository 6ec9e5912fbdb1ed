# Steady releases of one table starved another table's gate

**Found by** the tester of the precedence (a model).

**How it showed.** While several jobs of one table released shards, another table's release did not end.

**Cause.** I had taken a gate's repeat for cheap, and given it no ticket. Since [the gate's new rule](../no-guess-at-the-gate.md), it must list another table's archive for each new obligation.

**Fix.** A gate that must repeat takes a ticket too.

**Cost.** New gates wait for that repeat.

**Test.** `SharedFenceTest.andTheGateOfAnotherTable`.
