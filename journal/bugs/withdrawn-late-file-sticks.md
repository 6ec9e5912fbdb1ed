# Certified rows that are withdrawn on purpose keep a shard refused

**Found by** the fifth tester of the deletion gate (a model).

**How it showed.** Later rows of a released shard were certified, and then taken out of both sides. A new export of exactly the released rows stayed `unaccounted`.

**Cause.** That state is the same as the loss of those rows after their deletion, which this release newly refuses.

**Fix.** None, since nothing in the ledger or the files tells the two apart. The shard passes once it verifies with other rows than the released ones. It is a known issue.

**Cost.** None.

**Test.** `CertifiedRowsTest#soDoesTheirWithdrawal`, which is expected to fail. `UnreleasedLossesTest#verifyMissesNoLaterWave` has the same state, and needs the other answer.
