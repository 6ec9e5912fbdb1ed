# A MISMATCH made an audit call a sound source unaccounted

**Found by** a tester of the fixes (a model).

**How it showed.** A certified source gained a file and was VERIFIED again. After a later MISMATCH, an audit of all shards called it `unaccounted`.

**Cause.** The newly added rule for certified sources asked only the shard's last decision whether today's files had been VERIFIED.

**Fix.** The shard's trail keeps the listing of its last VERIFIED. For an older state, the audit finds the same from the manifest.

**Cost.** Ledger format 5.

**Test.** `UnreleasedLossesTest.aMismatchDoesNotUndoTheVerdictThatAccountedForACheckedSource`
