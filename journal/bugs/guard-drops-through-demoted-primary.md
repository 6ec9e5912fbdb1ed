# The guard passed on a demoted primary

**Found by** the tester of replicas and poolers (a model).

**How it showed.** After the release, the primary was made read-only, and its replica took a late row. The guard dropped the table on the old primary, and replication carried that to the new one.

**Cause.** The guard repeated the release's test of channels, but not that of `read_only`.

**Fix.** It repeats both. A replica that takes writes while its source stays writable cannot be seen from the source, which the manual says.

**Cost.** None.

**Test.** `GuardedDropTest#aPrimaryThatWasDemotedKeepsTheTable`
