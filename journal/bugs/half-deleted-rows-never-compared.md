# An added optional column passed for NULL, though released folders held it

**Found by** the second tester of the operator's tools (a model).

**How it showed.** A half-deleted release of 0.5.0 had folders `region=us/`, which the archive lacked. The operator added the column as optional, as two messages said, and `release` printed the rest.

**Cause.** The released digest has NULL in every later column. Only the digest of all files would have shown otherwise.

**Fix.** If some files are gone, the paths of the others must give no column that the release lacks.

**Cost.** The leader reads the remaining files' manifest pages, if the job has gained a column.

**Test.** `FoldersOfReleasedFilesTest`.
