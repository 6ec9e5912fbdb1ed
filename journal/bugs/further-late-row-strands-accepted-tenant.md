# A further late row stranded the top-up of an accepted tenant

**Found by** a model, as a tester. Its script was `further_late_row_strands_accepted_tenant`.

**How it showed.** Two tenants had late rows, one was accepted, and it got a further late row. The top-up was refused.

**Cause.** The search for a base let each tenant have all of its later rows or none.

**Fix.** It may have [those of any files](../finding-rows-by-tenant.md). Accepted rows that share a file with later ones are still not found, and need another acceptance.

**Cost.** None.

**Test.** `OutdatedRowsTest.aFurtherLateRowOfAnAcceptedTenantIsToppedUp`. `AcceptedTenantsTest.aTopUpOutlastsTheCompactionOfAcceptedLateRows` is expected to fail.
