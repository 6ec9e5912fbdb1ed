# A withdrawn redaction stranded the deletion of its rows

**Found by** a model, as a tester.

**How it showed.** A redaction had begun when its rows' deletion was announced. Its `withdraw` could not read the archive, the rows were deleted, and no audit passed any more.

**Cause.** The deletion saw only redacted values, so nothing said which original ones it takes. Only a look at the restored rows could tell.

**Fix.** If the deletion's selection includes the redaction's, it takes them all, and no look is needed. If it takes only some, the sum of their original values was never seen, and cannot be had once they are gone. That shard has to be accepted.

**Cost.** None.

**Test.** `InterruptedActTest.anOverlappingErasureIsCarriedOutBeforeTheWithdrawalIsRepeated` and `aDeletionExcusesNoValueOfAWithdrawnRedaction`. `aDeletionOfSomeRedactedRowsIsCarriedOutBeforeTheWithdrawal` is expected to fail.
