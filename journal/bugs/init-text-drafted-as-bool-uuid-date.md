# `init` typed text as a bool, uuid or date on a sample alone

**Found by** a tester of plain files and stores (a model).

**How it showed.** A text column began with 4,000 values that looked like UUIDs. `init` wrote `uuid`, and the job passed an archive that had changed the letter case of later values.

**Cause.** The list of types that ignore a text's spelling lacked these three.

**Fix.** Every type that is not known to keep its text is now only proposed, in a comment.

**Cost.** An export that holds UUIDs as text needs that proposal accepted.

**Test.** `ExactValuesTest.noDraftPassesWhatAnUnsampledRowLoses`.
