# An erasure that was repeated after its values were lost outlived its withdrawal

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** The work store lost an erasure's values, and the operator ran `erase` again, as the manual says. Withdrawing the id that this printed succeeded, but the first erasure still freed the rows. The audit passed their loss, and `release` printed their last copy.

**Cause.** Without the values, a repeat cannot be shown to be the same erasure, so it is a second one. Nothing recorded that the two belong together.

**Fix.** Each of the two names the other in `Erasure.twins`, and `WithdrawalRule` refuses to withdraw one without the rest. If a twin has closed, the withdrawal says so. An erasure of 0.7.0 has no check byte, so it counts as a twin if its record has the same columns and shares an obligation. A first version linked it only to the first such erasure, which need not be its repeat.

Withdrawing the twin unasked was rejected, because one check byte matches an unrelated selection once in 256 times. A mere warning was rejected, because scripts go by the exit code.

**Cost.** A new field in ledger format 10. An unrelated erasure that is taken for a twin has to be withdrawn too, and announced again.

**Test.** `InterruptedActTest.anErasureIsWithdrawnOnlyWithThoseThatRepeatedItAfterItsValuesWereLost` and `soIsOneWithoutACheckByteAsVersion070LeftIt`.
