# An old disk beside a wiped work store accepts a revoked node (open)

**Found by** a review of the manual's risks (a model).

**How it showed.** A control node returned with a folder and a list from before a revocation, after the work store had been wiped. It trusted the revoked node.

**Cause.** A listing without notices passed for the news that nobody is revoked.

**A fix that was undone.** A node that has caught up adds the file `~complete` to its notices, and only a listing with that file counts. Otherwise the node waits for most of its peers or a voucher, as one without a folder does. It stays open if the store went back to before the revocation too, or never took the notice. Demanding peers or a voucher at every start would close that, but then a restart while one of three nodes is down would need an operator.

**Why it was undone.** After a wipe with one node down, the others then asked for a voucher, which cannot open that cluster, and no longer named the missing mark. `SilenceCauseTest` showed it. The fix needs a message that gives both causes.

**Test.** Two expected failures in `BlankNodeTest`.
