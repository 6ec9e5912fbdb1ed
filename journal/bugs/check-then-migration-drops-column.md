# A source that went after a check protected no column

**Found by** the review of the design (a model).

**How it showed.** A source was deleted after `check`. A migration of its archive then dropped a column.

**Cause.** The guards saw only releases.

**Fix.** The ledger records a `Permit` for each check and certificate, and `Clearance` gives the guards all of them, with each last VERIFIED. See [the design](../cleared-sources.md).

**Cost.** The first certificate or check of a verdict is one more ledger entry.

**Test.** `OnlyCopiesTest#aMovedArchiveGoesOnlyWithAllItsColumns`, `#soDoesOneWhoseCertificateWasOnlyRead`
