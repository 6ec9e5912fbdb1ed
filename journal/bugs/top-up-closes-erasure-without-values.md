# A release owed the rows of an erasure that lacked its values

**Found by** a model, as a tester. Its script was `top_up_closes_erasure_without_values`.

**How it showed.** The work store was wiped during an erasure, and a top-up was released. At first that closed the erasure. After a first fix it stayed open, but the audit passed with its rows and failed without them.

**Cause.** A new verdict got its remainder by applying the selector, and a lost one selects nothing.

**Fix.** The verdict holds an earlier record, so it loses what the erasure has taken from that one. The first version also went by the parents of a remainder with the same rows, and took rows twice. The random operator found that.

**Cost.** Selected rows that only the top-up has stay owed until the erasure is repeated, and so do all if the job's columns have changed.

**Test.** `ReturnedRowsTest.aReleaseOwesNoRowOfAnErasureThatLacksItsValues`, `untilThatIsWithdrawn` and `rowsThatHadGoneBeforeAReleaseAreNotTakenFromItAgain`.
