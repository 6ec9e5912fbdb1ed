# A later `release --live-rows` saved the first receipt

**Found by** the tester of the deletion gate (a model).

**How it showed.** `release` permitted a DELETE in the database, while the receipt that it saved licensed only the export's files.

**Cause.** The ledger dropped a second release of one certificate.

**Fix.** A receipt that licenses more takes the first one's place in the same release, which keeps the first statement too. A second release would have
voided other jobs' lists.

**Cost.** Ledger format 4.

**Test.** `FencedEntriesTest.aWiderReceiptIsNoSecondRelease`.
