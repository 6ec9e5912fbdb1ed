# Another job's release kept a restore from following a move

**Found by** the tester of the upgrade (a model).

**How it showed.** The job stayed at its abandoned archive, which `audit --all` passed.

**Cause.** The last release of any job dated all homes.

**Fix.** Only a release by the job of a moved home counts.

**Cost.** None.

**Test.** `FormerStoriesTest.aRestoreLeavesTheJobAtItsLaterArchive`
