# After the upgrade, erased rows from before a top-up can return (open)

**Found by** the tester of the fixes to restores (a model).

**How it showed.** The archive was put back as it had been before a top-up and an erasure under 0.7.0, and the audit passed.

**Fix.** None has been tried, and there is no test yet.
