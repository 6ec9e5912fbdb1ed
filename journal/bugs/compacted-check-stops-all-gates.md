# Checked rows that were compacted with late ones stop other tables' gates (open)

**Found by** the tester of the gate's new rule (a model).

**How it showed.** The job's own audit passed, but every other table's gate refused with `released-rows-at-risk`.

**Cause.** The audit picks such rows by their key index. A proof for another job's gate has no pick by keys.

**Fix.** None yet. It came with [the gate's new rule](../no-guess-at-the-gate.md), which stays because the old one lost columns. `--waive` is the way out. A cure has to let that proof read the owning job's key index.

**Cost.** A waiver for each verdict of every other table.

**Test.** `DisguisedArchiveTest.checkedRowsThatWereCompactedWithLateOnesStopNoOtherTable` is expected to fail.
