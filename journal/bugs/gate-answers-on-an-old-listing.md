# A gate answered on a listing from before a slow proof

**Found by** a tester (a model).

**How it showed.** Another table was certified during a release. The gate proved that table after its own listing, and a file of its own archive was deleted meanwhile. It printed the source ten seconds after the loss.

**Cause.** `CustodyStep` repeated the tests that had come due, and nothing listed again.

**Fix.** Due tests run before the listing, and any later one that asks a store calls for another listing. [The design](../last-check.md#the-listing) has the limit and the cost.

**Test.** `GateNewsTest.aProofThatComesAfterTheListingCallsForAnother`.
