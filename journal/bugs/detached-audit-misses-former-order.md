# A detached audit refused a release of 0.3.0 whose columns were reordered

**Found by** a developer (a model), while listing what the search for former orders leaves open.

**How it showed.** The audit said that the job file differed from the release in its columns, until an ordinary run had been made.

**Cause.** The job file was held against the release before anything had looked for the former order.

**Fix.** That test now looks for the order as the audit's copy does.

**Cost.** None.

**Test.** `OpenOldReleasesTest.aDetachedAuditFindsAFormerColumnOrder`
