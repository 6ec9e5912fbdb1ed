# `cluster up` waited for a revoked control node

**Found by** a review of [a like bug](local-cluster-dead-after-revocation.md) (a model).

**How it showed.** After a control node's credential was revoked, `cluster up` waited for over a minute and failed, although the other two answered.

**Cause.** It waited for every control node to lead or follow.

**Fix.** It names a revoked node, and waits only for the others. If no majority is left, it refuses at once.

**Cost.** None.

**Test.** `RevocationTest.aRevokedControlNodeStaysOutAfterARestartWithOutdatedLists`.
