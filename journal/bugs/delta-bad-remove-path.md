# Spark could not open a released Delta table

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** delta-rs logged a removal with a bare blank in its path. The table passed, and every query in Spark failed.

**Cause.** Only live files' paths were parsed as URIs.

**Fix.** Every replayed action's path is parsed.

**Cost.** No audit passes until the commit is mended.

**Test.** `DeltaReadingsTest.aRemovalSpellsItsPathAsTheAdditionDoes`.
