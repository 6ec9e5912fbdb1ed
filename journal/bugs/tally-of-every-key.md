# An audit of a job without shards ran out of memory

**Found by** a tester (a model) with a sound table of 900,000 rows, keyed by a URL of 181 bytes. With a heap of 1 GB, `audit` refused it: `StoreTally` ran out of memory.
With more it passed, but left a tally of 193 MB in the evidence, and so in every bundle.

**Cause.** Without `shards`, the key's first column stands in for the shard column, so each row is a tenant. A tally may have a million tenants, which was meant for the short ids of real ones.

**Fix.** Such a job gets a tally only up to 50,000 values. It cannot accept a loss by tenant anyway, so a larger table only loses the names of the differing keys in a failed audit.
A limit in bytes for all jobs would have made some tallies unusable that earlier releases have stored.

**Test.** `OtherShardingsTest.anAuditOfOneDatabaseKeepsNoCopyOfItsManyKeys`.
