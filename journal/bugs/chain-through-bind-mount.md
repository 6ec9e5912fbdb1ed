# A bind mount hid that a source was an archive

**Found by** a tester who followed up the leads (a model).

**How it showed.** Through a second mount, an archive was released with a released column uncompared.

**Cause.** The rule compared the text of paths.

**Fix.** A worker compares the folders' identities, and then the files' SHA-256. See [the design](../cleared-sources.md).

**Cost.** A job that leaves out a column reads the manifests of each earlier archive with a column in common, at each check.

**Test.** `OnlyCopiesTest#andOneThatWasRewrittenSinceItsLastVerdict`
