# An erasure that 0.7.0 repeated halfway, and then withdrew, only gave a warning

**Found by** a tester (a model).

**How it showed.** The first erasure stayed in force, so the audit passed without rows that the operator believed to be owed again.

**Cause.** The repeat had counted fewer rows, and only equal counts were taken for a twin.

**Fix.** A withdrawn later erasure with the same reason and columns now fails the audit too.

**Cost.** Whoever gave all erasures one reason, and withdrew one, has to accept its shards once.

**Test.** `DoubtfulActsTest.oneThatWasRepeatedHalfwayAndThenWithdrawnFailsTheAudit`
