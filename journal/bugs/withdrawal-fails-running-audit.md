# A withdrawal made a running audit report a loss

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** One erasure was half done, and another was withdrawn while an audit read the archive. The audit signed that the sound shard lacked rows. Where the withdrawn erasure's rows had gone, it recorded a pass after the withdrawal.

**Cause.** The audit judged by the erasures that were open at its listing, but the withdrawal had deleted one of their selectors, so no remainder could be found.

**Fix.** A round during which an erasure was withdrawn does not count, and the audit takes another. The audit of a copy keeps the obligations that it began with, and passes because a proof needs no selector of an erasure that has not begun.

**Cost.** One more listing for such an audit.

**Test.** `InterruptedActTest.anAuditGoesByAWithdrawalThatCameWhileItRead`.
