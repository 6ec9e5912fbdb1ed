# An earlier verdict passed erased rows

**Found by** a tester of erasures (a model).

**How it showed.** Late rows were VERIFIED on two days, and a tenant was erased. The first day's backup then passed its audit with that tenant in it.

**Cause.** Only a record that had got a remainder counted as superseded, and nothing had examined the first day's.

**Fix.** A closing erasure outdates every record of its shards that it has not seen to be free of its rows. See [the design](../outdated-digests.md).

**Cost.** A set of ids in the ledger.

**Test.** `OutdatedRowsTest.aBackupFromBetweenTwoVerdictsFailsAfterAnErasure` and `aBaseThatTheErasureHasLeftUntouchedStaysOne`.
