# An old disk beside a wiped work store accepted a revoked node

**Found by** a review of the manual's risks (a model).

**How it showed.** A control node returned with a folder and a list from before a revocation, after the work store had been wiped. It trusted the revoked node.

**Cause.** A listing without notices passed for the news that nobody is revoked.

**Fix.** The notices count only if the store has just shown a complete high-water mark of every node. Otherwise the node waits for most of its peers or a voucher, as one without a folder does.
No ordinary restart waits longer, since a node that lacks both its peers and a mark was never admitted.

**A fix that was undone.** It added a file `~complete` to the notices. After a wipe with one node down, the others then asked for a voucher, which cannot open that cluster, and no longer named the missing mark. `SilenceCauseTest` showed it.
Two signs of one wipe could also disagree for some seconds, so the marks are now the only one.

**A second wrong turn.** The new message mentions a recovery, so for a while a node named a later epoch in its place. A fault run showed that an empty node in a recovered cluster then printed no challenge, and could not be vouched for.
That was undone. An old node that lacks both a mark and a peer may thus advise a recovery, which it then refuses.

**What stays, and why.** If the store went back to before the revocation too, the node's folder, its list and the store are byte for byte those of a cluster in which nobody was revoked. The one peer that knows is down, and the revoked one can say what a sound one would.
Refusing it there means refusing every restart while one of three nodes is down, until an operator vouches. A majority would then no longer be enough to run.

**Cost.** A start reads the marks once more. A recovery on a wiped store without the lost nodes needs a voucher for each running node, and not only for those on empty folders.

**Test.** `BlankNodeTest.aWipedWorkStoreDoesNotTellAnOldFolderThatNobodyIsRevoked`, and the expected failure beside it.
