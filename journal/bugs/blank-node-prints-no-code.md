# In a recovered cluster, a wiped node printed no code to vouch for

**Found by** a fault run, and then shown by a tester (a model).

**How it showed.** A cluster had been recovered once. One node was down, and another lost its folder. That node said that the cluster had been recovered without it, and printed no code for `credentials vouch`, so nothing answered.

**Cause.** An empty disk counts as epoch 0. `AdmissionSeeker` preferred the text for a superseded node to the one with the code, so that old nodes advise no recovery.

**Fix.** Only a node with entries gets that preference. An empty one asks for its voucher first, and is still barred afterwards if its peers are of an old epoch.

**Test.** `SupersededNodesTest.anEmptyNodeThatDoesNotKnowWhoIsRevokedAsksForAVoucher`, which failed before.
