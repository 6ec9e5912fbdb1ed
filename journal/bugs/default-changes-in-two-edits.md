# A default could be changed in two edits

**Found by** a tester of 0.7.0's erasures and gate (a model).

**How it showed.** A column was added after a release with the default 0, and the released rows were rewritten with 1. Verifying without the column, and then with the default 1, gave VERIFIED.

**Cause.** `EditRule` compared only two successive job files.

**Fix.** The ledger records the default with which released rows have passed, under each name of the column. [The decision](../amended-terms.md) has the options.

**Cost.** None.

**Test.** `AddedDefaultTest.noEditExplainsAChangedValueAway` and `aBundleKeepsTheDefault`.
