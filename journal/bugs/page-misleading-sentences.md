# Three sentences of the page were false

**Found by** a tester who tried the status page in a browser (a model).

**How it showed.** "This job was restored" showed on other jobs, "The input changed" on any void, and "What follows is of the voided
verdict" above current figures.

**Cause.** The first flag is the ledger's, a void has other causes too, and the figures were mixed.

**Fix.** The sentences say what is known, and the verdict's figures have a heading of their own.

**Cost.** None.

**Test.** `StatusPageOnClusterTest.aVoidedMismatchOffersNoKeysToRepairBy`, and `aRestoreIsSaidOfTheLedgerAndNotOfEachJob`.
