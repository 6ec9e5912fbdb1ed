# `erase` missed sound rows after a migration that renamed a column

**Found by** a tester of erasures (a model).

**How it showed.** `audit --all` passed, but `erase` said that released rows were lost, and advised `--gone`.

**Cause.** The moved obligation was read with the names of its first archive.

**Fix.** It is also read with its home's names, for columns in folder names too.

**Cost.** A pick that fails at the first footer of each file.

**Test.** `ErasureJobsTest.theJobOfTheNewArchiveErasesForBoth`.
