# A default was compared in place of a table's column

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** A job with a range had a default for `priority`, and the table had other values under `Priority`. It passed.

**Cause.** The column counted as absent, and a range turns off the test for unlisted columns.

**Fix.** A column is not absent if the table has it in another case. The refusal asks for `names`.

**Cost.** None.

**Test.** `TableStoriesTest.aColumnInAnotherCaseIsNotTakenForAbsent`.
