# A checkpoint that could not be read was deleted

**Found by** a tester (a model).

**How it showed.** It was found by reading. Any error of a read, such as a missing right or a full table of files, counted as damage.

**Cause.** `SavedCheckpoints.read` had one answer for wrong content and for no content.

**Fix.** Only wrong content is damage. A checkpoint of the place that cannot be read stays, and stops gates and audits.

**Cost.** None.

**Test.** `RolledBackStateTest.oneThatCannotBeReadStaysAndStopsAudits`.
