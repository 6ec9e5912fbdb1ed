# A repeated release omitted a column that had been made uncompared since

**Found by** a model, as a tester of recoveries and upgrades, with `receipt_omits_newly_uncompared_column`.

**How it showed.** 0.7.0 released files with an unnamed pandas index, and the job then listed it under `uncompared`. `verify` remarked on that, but the repeated release had no `givenUp`.

**Cause.** A certificate on a released source stated the settings under which its digest was made.

**Fix.** The certificate, and so the receipt, also names what the job leaves uncompared now. The settings in the ledger stay, since they decide which later edits are refused. A verdict of an earlier version whose certificate names less is void at its review.

**Cost.** A column that only a later wave has is named for the earlier files too.

**Test.** `FormerStoriesTest.aRepeatedReleaseNamesSuchAColumnAsGivenUp`. The review of such a verdict has no test, since no saved state has one.
