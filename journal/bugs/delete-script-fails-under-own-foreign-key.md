# The script always failed on a table whose rows refer to each other

**Found by** a tester (a model).

**How it showed.** The release passed, and the first of two slices could never be deleted, since rows of the second referred to it.

**Cause.** Each slice commits by itself, and only cascading keys counted as obstacles.

**Fix.** If more than one slice has rows, the release names such a key, and passes once `--sql-allow` does too.

**Options that lost.** Deleting the last slice first would break the rule that a stopped script leaves a tail of its slices. One statement for all slices would be one transaction of any size.

**Cost.** A key by which no row refers to an earlier slice needs `--sql-allow` too.

**Test.** `OwnForeignKeyTest`.
