# `cluster up` waited two minutes for revoked workers

**Found by** the tester of the operator's tools (a model).

**How it showed.** It said only that a worker had not reached the leader.

**Cause.** It always uses the credentials named `worker` and `reader`.

**Fix.** It refuses at once if either is revoked, and says how to put another in its place.

**Cost.** None.

**Test.** `RevocationTest`.
