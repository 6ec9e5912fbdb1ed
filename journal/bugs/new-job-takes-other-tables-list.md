# A new job took the list of the table beside its own

**Found by** a reviewer (a model), by reading. A tester (a model) reproduced it on 0.9.0.

**How it showed.** One erasure had `lake/{ws}/{*}/table=a/` and `lake/{ws}/{*}/table=b/`. A new job on `lake/{ws}/jan/table=b/` released a row whose key was listed in `a`, and its loss passed. It was [a known limit](tables-in-one-top-folder-share-lists.md).

**Cause.** A section told its sibling by a prefix of the pattern, and a job inherited the lists of all rows in its top folder.

**Fix.** `ListReach` uses the test by which the erasure has reached the job, which also mends the lists of 0.9.0. From format 13 on, a job inherits only the lists of rows whose spelt-out folders agree with its own, which covers two tables that migrate into one top folder.

**Options that lost.** Storing each section's home says nothing of a migrated archive, which is apart from all of them.

**Cost.** None.

**Test.** `ExactListsTest#aNewJobTakesNoListOfTheTableBesideItsOwn`.
