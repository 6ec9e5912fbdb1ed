# A migration lost a column that only folder names held

**Found by** the tester of the deletion gate (a model).

**How it showed.** A second job lacked the column, or called it optional, and released the only copy.

**Cause.** The rule took a column that the job lacks for one that no file holds, which the reader proves only of the files.

**Fix.** A column that the earlier archive's pattern names must be compared, and may not be optional.

**Wrong turns.** To demand every released column would refuse an optional column that no file has ever held.

**Cost.** Such a column cannot be optional in a migration.

**Test.** `OnlyCopiesTest#aColumnThatLivesInFolderNamesMustBeRead`
