# An old disk beside a wiped work store accepted a revoked node

**Found by** a review of the manual's risks (a model).

**How it showed.** A control node returned with a folder and a list from before a revocation, after the work store had been wiped. It trusted the revoked node.

**Cause.** A listing without notices passed for the news that nobody is revoked.

**Fix.** A node that has caught up adds the file `~complete` to its notices, and only a listing with that file counts. Otherwise the node waits for most of its peers or a voucher, as one without a folder does. It stays open if the store went back to before the revocation too, or never took the notice. Demanding peers or a voucher at every start would close that, but then a restart while one of three nodes is down would need an operator.

**Cost.** Each node lists one more folder every five seconds. A start after a wipe, or the first after an upgrade, needs a voucher if too many nodes are down.

**Test.** `BlankNodeTest.aWipedWorkStoreDoesNotTellAnOldFolderThatNobodyIsRevoked`, and the expected failure beside it.
