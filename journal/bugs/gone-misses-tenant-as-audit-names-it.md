# `erase --gone` missed a tenant as the audit had named it

**Found by** a tester of erasures (a model).

**How it showed.** An audit named the damaged tenant `CORP\x5cxbarnes`. Given that text, `erase --gone` said that nothing had changed.

**Cause.** Reports escape a backslash that looks like the start of an escape, and `--match` reads its cells as they stand.

**Fix.** Under the heading `COLUMN:escaped`, cells are read as reports show them. Without it, a cell with an escaped backslash is refused, and the message names that heading. Unescaping every cell would have misread a database's export of `CORP\xbarnes`.

**Cost.** A tenant that is not UTF-8 still cannot be named. Under that heading it is refused by its line, with the advice to use `--shards`.

**Test.** `MatchFileTest.aValueMayBeGivenAsAReportShowsIt`.
