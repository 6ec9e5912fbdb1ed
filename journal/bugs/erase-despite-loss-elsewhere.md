# An erasure was signed despite a loss in another shard

**Found by** the random operator (a model wrote its oracle).

**How it showed.** The manual says that `erase` refuses an archive that has lost owed rows. It did so only for shards that could hold a selected row. Audits still failed on the loss.

**Cause.** The design had the narrower rule, and the manual the wider one.

**Fix.** Any unproved obligation in the archive refuses.

**Cost.** A loss anywhere must be mended or accepted before any erasure.

**Test.** `ErasureTest.anErasureIsRefusedWhileAnObligationIsUnproved`.
