# `plan` passed a job that no release could pass

**Found by** a tester (a model), as `plan_passes_unreleasable_job`. This was during the work on 0.9.0.

**How it showed.** The table beside an export lacked a key column. `plan` saw that, wrote a note and exited with 0.

**Cause.** Only workers need to reach that table, so `plan` took every failure to read it for a lack of access. It also tried no further shard's table.

**Fix.** Only an outage, refused credentials and a change of server are notes. Other columns, an unsupported or absent table and an invalid value are problems, as they are where the table is the source.

**Cost.** `plan` knows no ledger, so it also reports a table that was dropped after its release, as it does a deleted export.

**Test.** `PlannedTableTest`.
