# Of two revocations at once, one was lost

**Found by** the tester of the operator's tools (a model).

**How it showed.** Both commands exited with 0, and the cluster went on letting one of the two in.

**Cause.** Each read the lists, added its name and replaced them, with no lock.

**Fix.** `add`, `revoke` and `renew` take turns under a lock on `authority/lock`.

**Cost.** `authority/` must be writable for `add` and `renew` too.

**Test.** `CredentialsCommandTest.aRevocationWaitsForAnotherAndKeepsItsName`, which holds the lock until the kernel shows the other process waiting.
