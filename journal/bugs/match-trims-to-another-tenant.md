# `erase --match` trimmed a tenant into another

**Found by** a tester of erasures (a model).

**How it showed.** The tenants `acme` and `acme ` both existed, and Python's `csv` wrote the second without quotes. `erase` freed the rows of the first, and the audit passed their loss.

**Cause.** The CSV reader dropped the blanks around every unquoted cell, also in a shard map.

**Fix.** An unquoted text with a blank at either end is refused by its line. [Reading CSV exactly](../reading-csv-exactly.md) says why it is not simply kept.

**Cost.** A hand-typed `1, bob` now needs its blank removed.

**Test.** `MatchFileTest.whatCouldMeanTwoThingsIsRefused` and `soIsItInAMap`.
