# A fork of two open erasures outlives their withdrawal (open)

**Found by** the tester of the fixes to restores (a model).

**How it showed.** A ledger and its bundle each had an unbegun erasure. After both were withdrawn, the untouched archive stayed MISMATCH, and the audit advised deleting owed rows. The new rule for forks causes it, since no withdrawal removes its marks.

**Fix.** None has been tried, and there is no test yet.
