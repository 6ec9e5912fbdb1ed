# `erase --match` read NULL as the empty text

**Found by** a tester of erasures (a model).

**How it showed.** pyarrow wrote a NULL author as an empty cell. `erase` freed the rows whose author was the empty text, which no line named.

**Cause.** The CSV reader did not tell an empty cell from `""`.

**Fix.** An unquoted empty text is refused, in a shard map too. `--match` also refuses MySQL's unquoted `NULL` and `\N`, and a line of nothing but `""`, which is how Python writes a lone NULL.

**Cost.** Selecting the empty text by one column needs the heading `COLUMN:escaped`.

**Test.** `MatchFileTest`.
