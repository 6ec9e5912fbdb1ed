# A released table passed under a job that read it otherwise

**Found by** a tester (a model).

**How it showed.** A mistaken `source.nulls` was taken out after a release. The next release still passed the text that the archive held as NULL.

**Cause.** Both the release and the listing took equal bytes for equal rows.

**Fix.** A release and a check hash what is left of a released table. So does `verify`, once the job or the reader differs from the release's.

**Cost.** An audit reads no table, so it gives such a shard a VERIFIED again. The gate still refuses it.

**Test.** `RepeatedReleaseTest#aTextThatWasReadAsNullIsComparedOnceTheJobNoLongerSaysSo`
