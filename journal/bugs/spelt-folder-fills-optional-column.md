# A folder of the pattern filled an optional column

**Found by** the tester of the clients (a model).

**How it showed.** Under `exports/version=2/shard={shard}/`, files without the optional `version` held 2. The sound archive was MISMATCH, and one with 2 was VERIFIED.

**Cause.** Every folder that was named after a column supplied it.

**Fix.** A folder that the pattern spells out supplies no optional column, as in 0.5.0.

**Cost.** None.

**Test.** `SourceFolderColumnsTest.aFolderThatThePatternSpellsOutFillsNoOptionalColumn`.
