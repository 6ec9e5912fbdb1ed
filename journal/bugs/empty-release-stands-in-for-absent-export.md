# An empty release stood in for an export that was absent

**Found by** the tester of the deletion gate (a model).

**How it showed.** A shard that was released with no file stayed VERIFIED under another source path.

**Cause.** Another path was noticed only by the first released file.

**Fix.** A release without files is known by its path, or by the count 0.

**Cost.** None.

**Test.** `EditedExportTest#anEmptyReleaseDoesNotStandInForAnExportThatIsAbsent`
