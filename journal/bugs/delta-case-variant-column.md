# delta-rs read NULL for a released column

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** One file spelt the column `V`, and the table `v`. It passed, delta-rs read NULL, and its compaction stored that.

**Cause.** Names were matched as Spark matches them.

**Fix.** A field that matches only without regard to case is refused, at any depth.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `DeltaReadingsTest.aFieldsDeclarationIsHeldToItsRows`.
