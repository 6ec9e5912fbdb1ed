# A loss before the first audit could be accepted only by whole shards

**Found by** a model, from the journal of 0.7.0.

**How it showed.** `erase --gone --match` was refused as `tally-needed`, so the operator had to accept any other loss of the shard too.

**Cause.** Only an audit stores a tally.

**Fix.** [The manifest stands in for it](../finding-rows-by-tenant.md#without-a-tally), if each changed file lies in a named tenant's folder. Otherwise nothing that is kept tells whose rows are gone, and the refusal stays.

**Cost.** One more read of the shard.

**Test.** `AcceptedTenantsTest.beforeTheFirstAuditTheirFoldersTellTheTenantsApart`, `unlessAnotherTenantMayHaveLostARowToo` and `andItsUnverifiedRowIsNotTakenIn`. `OpenErasureRefusalsTest.aTenantThatSharedItsFileIsAcceptedBeforeTheFirstAudit` is expected to fail.
