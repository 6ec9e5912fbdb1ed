# Late rows in a table hid the loss of released ones

**Found by** the tester of the fixes to databases (a model).

**How it showed.** The archive lost five released rows and gained six late ones. `verify` called that a top-up of one row, and the audit and the gate passed.

**Cause.** The fix for [a late row behind a stopped script](late-row-blocks-table-source.md) took the archive's digest minus the release's for the later rows. That difference can hold rows with a negative sign, so the test of the base held by construction.

**Fix.** That fix is taken back. Later rows must be a sum of rows that were read. No release had it.

**Cost.** The needless refusal was back until its second fix.

**Test.** `StoppedScriptTest.aLateRowHidesNoChangeOfAReleasedOne`.
