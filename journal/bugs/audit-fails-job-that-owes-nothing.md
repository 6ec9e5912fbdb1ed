# After one job's restore, `audit --all` refused another without a cause

**Found by** the tester who followed the manual as a newcomer (a model). 0.7.0 has it too.

**How it showed.** A job was VERIFIED and owed nothing. Another job's bundle was restored. The next `audit --all` exited with 3 and said "the audit has not compared this shard". The job's `status` showed a failed audit for good, since a job that owes nothing cannot be audited again.

**Cause.** The restore gave the job blanks, for which `--all` chose it. The audit's own run verified the shards, which ended the blanks. That left a report of no shards, which does not count as a pass.

**Fix.** Such a report is neither a pass nor a failure. `audit` says that the job owes nothing, `--all` goes on, and `status` shows the last audit that covered a shard. `history` still lists it.
Letting an empty report pass would weaken the rule for every audit. So a program that asks the API for those shards still gets no pass, but is now told that they owed no rows.

**Test.** `AuditCommandTest.aJobThatOwesOnlyTheBlanksOfAnothersRestoreFailsNoAudit`.
