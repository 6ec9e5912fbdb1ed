# A table with coordinated commits could be read at an old version

**Found by** a model that read the code.

**How it showed.** It was not run on a real coordinator. A log with that writer feature passed, although its latest commits may lie elsewhere.

**Cause.** Only reader features were checked.

**Fix.** Writer features are held to a list too.

**Cost.** A future writer feature is refused until it is listed.

**Test.** `DeltaReadingsTest.aWriterFeatureThatMayKeepCommitsElsewhereIsRefused`.
