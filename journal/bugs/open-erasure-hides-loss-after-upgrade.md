# After the upgrade, an open erasure hides the loss of accepted rows (open)

**Found by** the tester of the fixes to restores (a model).

**How it showed.** Rows that 0.7.0 had accepted again beside an open erasure were lost, and the audit passed.

**Fix.** None has been tried, and there is no test yet.
