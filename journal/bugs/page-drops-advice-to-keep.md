# The page dropped the advice to keep a row

**Found by** a tester who tried the status page in a browser (a model).

**How it showed.** A misplaced row without an equal copy looked like one with a copy. A voided MISMATCH showed its `extra` keys without
its "keep", in the API too.

**Cause.** The page printed the bare label, and the void's cause replaced the verdict's reason.

**Fix.** The page marks each such row in red, and shows no keys of a voided verdict. The reason of a voided MISMATCH with keys says to
keep every row. It says so even if the verdict did not, since a list can be voided because it has become unsafe.

**Cost.** None.

**Test.** `StatusPageOnClusterTest.aMisplacedRowWithoutAnEqualCopySaysToKeepIt`, and `aVoidedMismatchOffersNoKeysToRepairBy`.
