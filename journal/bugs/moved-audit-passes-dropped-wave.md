# An audit of a moved archive took an old listing for a source

**Found by** the third tester of the operator's tools (a model).

**How it showed.** A wave was deleted on a `check`, and left the job file. The archive moved and lost that wave, and an audit of all shards exited with 0.

**Cause.** The audit's copy listed a source only if the job file still had its path. Otherwise the kept job's last listing counted, from before the deletion. So it did in a detached audit.

**Fix.** The copy lists each such source where the kept job has it. A source that this audit has not listed counts as one that may be gone.

**Cost.** If an unreleased source moves too, an audit of all shards exits with 3 until `verify` has run on its new path.

**Test.** `UnreleasedLossesTest.anAuditElsewhereLooksForASourceWhereItWasVerified`
