# A backup that had been tried out replaced a newer state unnoticed

**Found by** the tester of the operator's tools (a model).

**How it showed.** A `--state` folder was copied, and `verify` ran once on the copy, as in a drill. The original then released a shard from a newer export. The copy was
moved to the original's path. No command called it restored, and `audit` exited with 0 after that shard's archive rows were gone.

**Cause.** The witness knew that another branch had lain at that path, but excused every branch that the folder had grown from. Leaving it had been recorded in the drill,
which says nothing about what that branch took afterwards.

**Fix.** The folder keeps how far each forebear had come when it was left. A forebear whose witness has gone further is no longer excused. A line without a length, from an
earlier build of 0.6.0, excuses nothing.

**A wrong turn.** Flagging the copy at any path, whenever its forebear grows, was dropped on paper. Whoever splits a state by copying it, and forgets different jobs in each
half, would see one half voided by every command of the other.

**Cost.** None.

**Test.** `SharedWitnessTest.aCopyThatWasTriedOutMayReplaceOnlyAnOriginalThatHasNotGoneOn`, which failed without the fix.
