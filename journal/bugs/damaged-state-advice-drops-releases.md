# The advice for a damaged state left the bundles out

**Found by** the tester of the operator's tools (a model).

**How it showed.** An operator who followed it had released rows listed as `extra`.

**Cause.** The message said only to start anew.

**Fix.** It says to restore the bundles first, and to keep every extra row without them.

**Cost.** None.

**Test.** `LocalLogTest.aFolderThatHasKeptOnlyItsMarkIsNoNewOne`.
