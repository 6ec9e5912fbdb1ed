# A short outage made `check` say that the shard fails

**Found by** the tester of the stores (a model).

**How it showed.** After 28 s of errors, `check` exited with 1.

**Cause.** A probe that found the store down became an objection to the shard.

**Fix.** If an outage is all that speaks against a shard, the check ends without an answer, and records nothing.

**Cost.** None.

**Test.** `GateFaultsTest#norDoesAStoreThatIsBackInTimeForTheListing`
