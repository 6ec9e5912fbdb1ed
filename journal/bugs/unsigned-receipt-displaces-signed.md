# An unsigned retired release displaced the signed one

**Found by** the tester of the upgrade (a model).

**How it showed.** After a bundle of 0.7.0 and then a newer one were restored, the next bundle lacked the receipt.

**Cause.** A join kept the ledger's copy of a shelved release.

**Fix.** A signed copy replaces an unsigned one.

**Cost.** None.

**Test.** `FormerStoriesTest.aSignedReceiptTakesThePlaceOfAnUnsignedOne`
