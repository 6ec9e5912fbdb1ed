# A file that changed under a gate was taken for a last copy

**Found by** [a fault run](../fault-runs.md#changes-of-the-checker). The checker was first given an excuse for it, which a reviewer (a model) objected to.

**How it showed.** A gate asked S3 when another table's files expire, and one had been replaced since the listing. The refusal was `released-rows-at-risk`, and advised `retire` or `--waive`, although a repeat would pass.

**Cause.** `HomeExpiry` turned every unanswered question into words alone, so the gate could not tell a changed file from a store that does not show its dates.

**Fix.** Each doubt has a code. For a changed file, the tests for last and shared copies answer `try-again`, without that advice. A known early date still comes first. The checker's excuse is gone.

**Option that lost.** An objection that no waiver answers is simpler, but a table that is rewritten without pause could then stop every other table's gate for good.

**What remains.** A file that vanishes while the proof itself reads it still leaves the rows unproved, with the usual advice.

**Test.** `OwedLifetimeTest.aHomesFileThatChangesUnderTheQuestionCallsForAnotherTry`.
