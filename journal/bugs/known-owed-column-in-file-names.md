# An owed column that was left only in file names was released

**Found by** a tester of 0.7.0's erasures and gate (a model).

**How it showed.** An archive was rewritten as `emea.parquet` and `apac.parquet`, without the column `region`. A job without that column released both files.

**Cause.** The rule counted an unread folder as left out, but not a file's name.

**Fix.** The same as for [the moved archive](known-moved-archive-other-table.md): the gate no longer asks what a source leaves out.

**Cost.** See there.

**Test.** `DisguisedArchiveTest.orInFileNames`.
