# An erasure made a verified late twin owed, and its top-up was refused for good

**Found by** a tester (a model).

**How it showed.** Under `unique: false`, a verified late twin was compacted with the released rows before its release. Another row was then erased. The top-up was refused, and asked for a second copy that would have doubled it.

**Cause.** No pick could part the release from the twin, so only the verdict's digest got a remainder, and nothing was left to be the top-up's base.

**Fix.** If the erasure selects no row with a late key, it takes the same rows from the base, which then gets its remainder too (`ErasedRows.subtractFromBase`).

**Options that lost.** Subtracting the late rows from the verdict's remainder at the next run is right only if none of them was erased, which would need a read of the source against the lists.

**Cost.** One more read of the archive, only for such shards. An erasure that does select a row with a late key still leaves no base. The way out is then `erase --gone`, which makes the late rows owed, and removing their export.

**Test.** `RepeatingKeysTest.aLateTwinOutlastsTheErasureOfAnotherTenantAndACompaction`.
