# A bundle with a further release sent a job back to its old archive

**Found by** a tester (a model).

**How it showed.** A rolled-back ledger followed a move, and then got the latest bundle. The nightly audit passed on the abandoned copy.

**Cause.** A restore took the bundle's job whenever it had a further release. Where it did compare moves, it went by the leaders' clocks.

**Fix.** `ArchiveChoice` orders the two sides by their links, and keeps the job of the side that has all moves. If each has a move that the other lacks, or only a clock orders two archives, audits exit with 3 until a `verify` has submitted a job file. See [the design](../one-entry-and-one-link.md).

**Cost.** One `verify` after such a restore, which the manual asks for anyway.

**Test.** `RestoredMovesTest.aBundleWithAFurtherReleaseLeavesTheLedgersLaterMove` and `movesOfTwoHistoriesPassNoAuditUntilAJobFileHasChosen`.
