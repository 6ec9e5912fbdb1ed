# A restore forgot rot that an audit had found

**Found by** a tester (a model).

**How it showed.** An audit refused a file as damaged, and a later bundle was restored into a new ledger. Another job's gate then took the unchanged versions for a proof, and printed the last readable copy.

**Cause.** No bundle has a job's doubts. A restore, a recovery and a worker's revocation outdated the job's scans, but not the proofs by unchanged versions.

**Fix.** Each of them counts as a finding against the job's homes, until a verdict stands on the same files, or an audit has read the migrated rows.

**Options that lost.** Doubts in bundles would miss those that came after the last bundle.

**Cost.** Until a restored job is verified or audited, other tables' gates read its archive.

**Test.** `KnownDamageTest.aRestoredLedgerMayHaveLostAFindingAndSoBelievesNoVersion`.
