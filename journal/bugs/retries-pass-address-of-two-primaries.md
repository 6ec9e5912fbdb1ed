# Restarts of a read collected all slices from a stale clone

**Found by** the tester of replicas and poolers (a model).

**How it showed.** A balancer alternated between the primary and a writable clone. Some releases passed on the clone's rows.

**Cause.** The read noticed each change of server, but started again, and kept each server's finished slices.

**Fix.** A read ends once it is led back to a server that it had lost. No restart or fail-over does that.

**Cost.** None.

**Test.** `SharedAddressTest#aServerThatReturnsAfterAnotherIsNoFailOver`
