# A repeated withdrawal made another job forget a closed erasure

**Found by** the tester of the fixes to restores (a model).

**How it showed.** An erasure was withdrawn before and after a rollback. One job's bundle then made a sharing job owe the rows of an earlier erasure again.

**Cause.** The new rule for restored withdrawals took a withdrawn erasure for a closed one.

**Fix.** It passes over an erasure that the job has withdrawn itself.

**Cost.** None.

**Test.** `RestoredActsTest.aSecondWithdrawalOfOneErasureUndoesNoOther`.
