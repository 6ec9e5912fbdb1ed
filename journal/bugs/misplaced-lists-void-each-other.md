# Lists of misplaced rows voided each other for ever

**Found by** the tester of the comparison (a model).

**How it showed.** With over 10,000 misplaced values, each run ended with "files keep changing".

**Cause.** The ledger stopped storing values at that number, but voided all lists whenever they were reported again.

**Fix.** A report voids lists only if it changes what the ledger knows.

**Cost.** None.

**Test.** `FencedEntriesTest.tooManyMisplacedValuesVoidAListOnlyOnce`.
