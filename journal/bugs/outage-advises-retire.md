# An outage elsewhere advised giving rows up

**Found by** a tester (a model).

**How it showed.** Another table's store rejected the keys. `check` exited with 1, hid the failure, and advised `retire`, `withdraw` or `--waive`. A file that vanished under the proof's read did the same, and so did the advice for a repair.

**Cause.** Workers and the leader turned a failed listing or read into "not found".

**Fix.** A failed look is unknown, and its refusal names the cause and no act. [The design](../last-check.md#three-answers) has the rest.

**Test.** `FailedLooksTest`.
