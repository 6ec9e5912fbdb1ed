# A verdict took the id of a restored heir, and proved rows that it lacked

**Found by** a tester of 0.7.0 (a model).

**How it showed.** An older state got the latest bundle. Checked rows were then lost on both sides. The audit said so, but passed after the next `verify`. With `verify` before the restore, the same happened to a release.

**Cause.** An heir's id came from the job, the shard and the generation. A ledger that has gone back counts the same generations again, and records of one id were united.

**Fix.** The id also covers the digest and the terms. A bundle's heir that has the id of another digest in the ledger, as one from 0.7.0 can, is renamed. A link that 0.7.0 has already made in this way cannot be told from a true one.

**Cost.** None.

**Test.** `RestoredActsTest.aVerdictOfAReusedGenerationProvesNoRowThatItLacks`, and `RestoreRuleTest` for the renaming.
