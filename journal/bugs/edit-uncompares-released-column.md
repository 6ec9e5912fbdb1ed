# An edit let `audit` pass the loss of a released column

**Found by** the tester of the deletion gate (a model).

**How it showed.** The column became optional, and its name in the files uncompared.

**Cause.** The rule for edits asked only whether the column was still listed.

**Fix.** An edit is refused if an optional released column's place in either side's files, or in the archive's path, would be passed over.

**Cost.** Such a job needs another name.

**Test.** `PassedOverColumnTest`.
