# A folder `month=+1` counted as another month

**Found by** a tester of plain files and stores (a model).

**How it showed.** The pattern spelt out `month=1`, and `month=+1` repeated a key. The shard passed, and DuckDB returned both rows.

**Cause.** Only leading zeros and percent escapes were undone before two values were compared.

**Fix.** `GuessedValue` gives one text to every spelling of a number, time or truth value. A folder lies outside the job only if it differs by that too.

**Cost.** None.

**Test.** `LeftOutTest.anotherSpellingOfAFoldersValueIsNoOtherValue`.
