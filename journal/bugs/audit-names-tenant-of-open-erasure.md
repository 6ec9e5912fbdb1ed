# A failed audit also named a sound tenant (open, seen once)

**Found by** a model, in a record of five control nodes under faults with an archive on MinIO.

**How it showed.** The audit rightly failed for a tenant with a doubled row. It also named another, with 5 rows expected and 4 found. The archive held all five, and an open erasure selected one.
Two erasures, two acceptances, top-ups and a restore had come before.

**Cause.** A guess from reading: `TopUpTallies` stores a verdict's tally without the open erasures, while `TenantAudit` subtracts them from the archive.

**Fix and test.** None. Twenty orders of those steps with `--state` did not repeat it.
