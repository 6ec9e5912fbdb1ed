# Archive rows were released in a folder that a column's value made hidden

**Found by** the tester of the clients and connectors (a model).

**How it showed.** Under `arc/{author}/`, the folders `_system/` and `.net/` passed, and pyarrow read one row of three.

**Cause.** Only `{*}` was kept from matching a hidden name.

**Fix.** Such a file has a deferred `path-hidden` fault, so that earlier releases still audit. The message gives the percent-encoded spelling.

**Wrong turns.** The first form also refused a bare `__HIVE_DEFAULT_PARTITION__`, and the oracle failed on it. That is the documented spelling of NULL, so it still passes, although pyarrow skips it.

**Cost.** None.

**Test.** `ExactValuesTest.aValueMayNotHideItsFolder`.
