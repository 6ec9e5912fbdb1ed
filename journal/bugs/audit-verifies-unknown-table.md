# An audit gave VERIFIED to a table of which it knew nothing

**Found by** a tester (a model), as `audit_verifies_refused_table_after_wipe` and `audit_verifies_altered_table`. 0.7.0 has it too.

**How it showed.** A released table had a late row that the archive lacked, and was REFUSED. Then the work store was wiped, or the table gained a column, or the job was restored. The next `audit` recorded VERIFIED. The gate still refused.

**Cause.** An audit reads no table, and goes by its last survey. A survey that was absent, lost or failed listed no slices, which looked like a finished deletion.

**Fix.** An audit gives no new verdict to such a shard (`TableSurveys.unknown`). It still proves what the archive owes. A survey that found no row or no table needs no evidence, and so outlasts a wipe.
My first fix asked only about shards that had no verdict when the audit began. Another tester then had a compaction void one during the audit (`audit_renews_verdict_of_refused_table`).
Reading the table instead would have made audits depend on a server that may be gone for good.

**Cost.** After a restore into a new state, such a shard has no verdict until `verify` has read its table.

**Test.** `AuditedTableTest`
