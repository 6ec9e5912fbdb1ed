# A late row was refused beside the first slices of a release

**Found by** the tester of replicas and poolers (a model), as a lead.

**How it showed.** The table still had a release's first slices, but not its last, and a late row had arrived. `verify` passed, and the gate refused.

**Cause.** Beside late rows, the gate knew only what a stopped script leaves, which is the last slices.

**Fix.** It also sets aside any whole slice whose digest an earlier release has licensed. The rest must be exactly the later rows.

**Cost.** None.

**Test.** `DatabaseRuleTest#lateRowsMayLieBesideAnyWholeSlicesOfAnEarlierRelease`
