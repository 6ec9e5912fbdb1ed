# A bundle could not prove checked rows that were compacted with later ones

**Found by** a tester of 0.7.0 (a model).

**How it showed.** The ledger's audit passed, but the bundle's and a restored ledger's said `unaccounted`.

**Cause.** Those rows are picked by their source's key index, which lay only in scratch.

**Fix.** The bundle holds those indexes, and a restore puts them where every job finds them. See [lost evidence](../lost-evidence.md).

**Cost.** Up to 1 GiB of indexes passes through the leader, one run at a time. Beyond that, `bundle` warns. Restored indexes are never removed.

**Test.** `CompleteBundleTest.checkedRowsAreFoundAmongLaterOnes`.
