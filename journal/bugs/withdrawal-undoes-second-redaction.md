# A withdrawal owes a value again that a second redaction has covered (open)

**Found by** the random operator (a model wrote its oracle), with seed 103271.

**How it showed.** One row of an open redaction was redacted. A second erasure redacted the same row, found nothing left to do, and closed. After the first was withdrawn, the archive passed with that row's former value, and failed without it.

**Cause.** An erasure waits for an overlapping deletion that has begun, but not for a redaction, whose taken rows it cannot always measure.

**Fix.** None has been tried. No row is lost, and `erase --gone` accepts the redacted archive.

**Test.** `RandomOperatorMovesTest.aSecondRedactionOutlastsTheWithdrawalOfTheFirst`, which is expected to fail.
