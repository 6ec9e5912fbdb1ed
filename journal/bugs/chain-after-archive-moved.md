# A renamed archive was released without one of its columns

**Found by** the tester of the deletion gate (a model).

**How it showed.** After `mv arc arc-old`, a second job took the folder as its source, left a released column uncompared, and printed the only copy.

**Cause.** The rule compared the text of paths.

**Fix.** `OnlyCopies` looks for the SHA-256 of the earlier archive's files in the source. If that archive's folder is empty, or its manifest lost, `ChainRule` refuses any job that could read it. See [the design](../cleared-sources.md).

**Cost.** A job that leaves out a column reads the manifests of each earlier archive with a column in common, at each check.

**Test.** `OnlyCopiesTest#aMovedArchiveGoesOnlyWithAllItsColumns`, `#andOneThatWasRewrittenSinceItsLastVerdict`
