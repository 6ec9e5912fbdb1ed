# A moved archive with renamed columns was released as another table

**Found by** a tester of 0.7.0's erasures and gate (a model).

**How it showed.** A released archive was moved, with one column renamed and another left only in a folder's name. A second job spelt that folder out as its source, and `release` printed it. No row kept the owed column.

**Cause.** `LastCopyRule` excused any source that overlapped no recorded home and seemed to leave nothing out, or that had another table's name. Nothing noticed that the home was gone.

**Fix.** Both guesses are deleted. A job that omits an owed column needs a proof at the home, or a waiver. [The decision](../no-guess-at-the-gate.md) has the options.

**Cost.** Each gate lists the archive of every other table.

**Test.** `DisguisedArchiveTest.anOwedColumnMayBeLeftInASpeltOutFolder`, and `orInTheNameOfATable` for the last copy in a table whose name was never recorded.
