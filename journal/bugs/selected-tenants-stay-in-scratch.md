# The scratch named the selected tenants

**Found by** a tester (a model), on 0.9.0.

**How it showed.** After `erase`, an object in the scratch named just the selected tenant, in plain text.

**Cause.** The sums of the selected rows by tenant were stored as a scan's are. Each audit of an open erasure stored them again.

**Fix.** They are encrypted with the job's hash key, as a tally is.

**Options that lost.** Sweeping them with the selection would miss those of the audits, and the results that name them would be lost.

**Cost.** Whoever has the ledger can read them until the scratch is cleared, as with tallies.

**Test.** `ExactListsTest#nothingInTheStateNamesJustTheSelectedTenant`.
