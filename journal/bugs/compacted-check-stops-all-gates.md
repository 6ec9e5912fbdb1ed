# Checked rows that were compacted with late ones stop other tables' gates

**Found by** the tester of the gate's new rule (a model).

**How it showed.** The job's own audit passed, but every other table's gate refused with `released-rows-at-risk`.

**Cause.** The audit picks such rows by their key index. A proof for another job's gate has no pick by keys.

**Fix.** A pick by keys names the job whose scratch has them, and both proofs take their picks from one place. The bug came with [the gate's new rule](../no-guess-at-the-gate.md).

**Cost.** One more read of that archive for each key index, but only if it has more rows than are owed and the cheaper picks have failed.

**Test.** `DisguisedArchiveTest.checkedRowsThatWereCompactedWithLateOnesStopNoOtherTable`, which also hides a loss behind late rows.
