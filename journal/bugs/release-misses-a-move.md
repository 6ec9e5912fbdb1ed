# A release missed a move for good

**Found by** a tester (a model).

**How it showed.** One listing of the new archive failed while a migration was released. The obligations stayed in the folder that was then emptied, and `audit --all` reported their rows as lost.

**Cause.** A failed search counted as no move, and a repeated release searches for none.

**Fix.** The release is refused while either look is unknown. [The design](../last-check.md#three-answers) has the rest.

**Option that lost.** Letting a repeat record the moves needs an entry without a grant, and would help only those who repeat. For a move that 0.9.0 has missed, verify the first job at the new archive with `--moved`.

**Test.** `FailedLooksTest.aReleaseThatCannotLookForMovedRowsIsNotRecorded`.
