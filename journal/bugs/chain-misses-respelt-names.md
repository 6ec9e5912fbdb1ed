# The chain rule missed an archive whose names were spelt otherwise

**Found by** the tester of the clients and connectors (a model).

**How it showed.** An engine partitioned a released archive anew, and wrote every column's name in lower case. A second job released it without the column in its folders. So did one whose pattern spelt out a folder
that DuckDB had percent-encoded, as in `r%C3%A9gion=eu`.

**Cause.** [An earlier fix](chain-misses-lowercased-folder.md) ignored case only in the folder's name, so the files passed for another table's. And a folder was sought in the pattern as plain text.

**Fix.** `EarlierColumns` knows a column in any letter case, unless the earlier archive had that other spelling too. A folder's name is decoded as the reader decodes it.

**Cost.** None.

**Test.** `PartitionedAnewTest.andIfTheRewriteChangedTheLetterCaseOfEveryName` and `theColumnIsKeptHoweverItsFoldersAreReached`, and `ChainRuleTest.aColumnIsKnownInAnyLetterCase`
