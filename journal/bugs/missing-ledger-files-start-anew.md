# A state without its ledger files started anew

**Found by** the tester of the operator's tools (a model).

**How it showed.** With `head` and `entries-N` gone, released keys were listed as `extra`.

**Cause.** Only those two files told a used folder from a new one.

**Fix.** A folder that has kept its mark is refused. One with nothing but evidence counts as restored; refusing that too was tried, and stopped operators who had removed a damaged `ledger/`.

**Cost.** None.

**Test.** `LocalLogTest.aFolderThatHasKeptOnlyItsMarkIsNoNewOne` and `LostLedgerTest`.
