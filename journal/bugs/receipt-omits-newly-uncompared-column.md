# A repeated release omits a column that has been made uncompared since (open)

**Found by** a model, as a tester of recoveries and upgrades, with `receipt_omits_newly_uncompared_column`.

**How it showed.** 0.7.0 released files with an unnamed pandas index, and the job then listed it under `uncompared`. `verify` remarked on that, but the repeated release had no `givenUp`.

**Cause.** A certificate on a released source states the settings under which its digest was made.

**Fix.** None was tried. Those settings also decide which later edits are refused, so they cannot simply take in the job's.

**Test.** `FormerStoriesTest.aRepeatedReleaseNamesSuchAColumnAsGivenUp` is expected to fail.
