# A redaction's list took an unselected row

**Found by** a tester (a model), on 0.9.0.

**How it showed.** Under `unique: false`, Ann Lee and Bob Ray were redacted. Ann Ray then counted as left, and the audit passed once her names were wiped too.

**Cause.** Rows with equal other columns pooled their former values.

**Fix.** Where keys repeat, a row has an entry for all its former values together. Half-redacted rows still go by the pooled values, so `erase` reads the archive once more, and takes each unselected row off the list that it would match.

**Options that lost.** An entry for each half-redacted form needs 1,023 for ten columns, and still takes an unselected row that has a NULL.

**Cost.** 16 bytes for each row, and one more read of the list's columns if a redaction sets a column that selects. A half-redacted row that equals an unselected one fails the audit until it is finished.

**Test.** `ExactListsTest#whereKeysRepeatARedactionTakesNoUnselectedRow`.
