# Accepting one tenant let an erased one return

**Found by** a tester (a model) who read [the new acceptances](../accepted-rows.md).

**How it showed.** A tenant was erased. Another got more late rows than that, and was accepted. The erased rows came back, and with the kept source they passed the gate and the audit.

**Cause.** The acceptance dropped the erasure's remainder. It had more rows than the release, and so seemed only to have added some.

**Fix.** An acceptance remembers the digests of the obligations whose erased rows it has not found.

**Cost.** One more search of the shard at an acceptance that follows an earlier act.

**Test.** `OutdatedRowsTest.anAcceptanceOfManyLateRowsAdmitsOnlyTheErasedRowsThatItFinds`.
