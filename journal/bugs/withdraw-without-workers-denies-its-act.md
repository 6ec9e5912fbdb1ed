# A withdrawal without workers denied its own act

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** On a cluster without a worker, `withdraw` recorded its act, but ended with the advice to start a worker and run it again. The repeat said that nothing was recorded.

**Cause.** The answer waits for a look at the archive, and the repeat took a withdrawn erasure for a closed one.

**Fix.** The repeat gets the first act and finishes its work, as [after a kill](killed-withdraw-loses-other-erasure.md).

**Cost.** None.

**Test.** `InterruptedActTest.aRepeatedWithdrawalGetsItsActAndMakesTheRemaindersOfOtherErasures`.
