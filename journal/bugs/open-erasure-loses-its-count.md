# An audit no longer counted an open erasure's rows

**Found by** the random operator (a model wrote its oracle), in nine of the 661 seeds from 21,000 on.

**How it showed.** A ledger was rolled back, audited, and given the latest bundle. The erasure was open again, but had lost its values, so audits gave no `rowsLeft`.

**Cause.** [Each run of a recovered job deleted](forgotten-erasure-keeps-values.md) the values of erasures that the ledger did not know. A run may come before a restore, or between two.

**Fix.** The first such run only puts an empty file with the time beside the values. A run deletes them once that is seven days old, and deletes the file if the erasure is back. A recorded `erase` still deletes them at once, since the manual says to restore first.

Leaving the deletion to `erase` alone would have kept the values of an operator who never erases again. The age of the values says nothing, since an erasure may be open for months, and the ledger keeps no time of a recovery.

**Cost.** Forgotten values stay for a week longer. A bundle that comes after that week brings its erasure back without them.

**Test.** `InterruptedActTest.butNotBeforeANewerBundleHasBroughtItBack`, and the shrunk seed 21013 in `RandomOperatorMovesTest`. `theValuesOfAnErasureThatTheLedgerHasForgottenAreDeleted` demanded the deletion that was this bug, and now demands it after seven days and not after six.
