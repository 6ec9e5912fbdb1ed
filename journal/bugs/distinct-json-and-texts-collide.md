# Different stored values were read as one

**Found by** a tester (a model).

**How it showed.** The `jsonb` values `true` and `1` were one `bool`, and three texts were one `timestamp`. So were a UUID's 16 bytes and its text in a binary column. An archive that had merged them passed.

**Cause.** JSON skipped the test that a value gives its text back, and that test allowed several spellings.

**Fix.** Each value has exactly one spelling. [The options](../database-guards.md#one-spelling) are in the journal.

**Cost.** A text column of ISO timestamps must now be a `string`, and a binary column of UUIDs' texts must be `bytes`.

**Test.** `StoredValuesPropertyTest#storedValuesThatDifferNeverCompareEqual`, `DatabaseContract#twoJsonValuesAreNeverOneBoolAndTheRefusalNamesTheKey`
