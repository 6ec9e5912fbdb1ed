# A replaced machine formed a second majority

**Found by** a tester who followed up the leads (a model).

**How it showed.** It booted empty beside a survivor that was cut off, and one of two releases was lost.

**Cause.** Nothing told it from its replacement.

**Fix.** Each process leaves the date of its certificate in the work store. A node that finds a later one under its own name takes no floor, and without the store it gets one only from a leader.

**Cost.** A node cannot go back to a credential older than one that it has run with.

**Test.** `WorkStoreFaultsTest.aReplacedMachineThatReturnsEmptyIsTurnedAway`.
