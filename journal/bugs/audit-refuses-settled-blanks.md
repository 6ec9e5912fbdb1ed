# An audit that settles a job's blanks refuses them (open)

**Found by** a model, as a tester (`audit_all_after_other_restore`). 0.7.0 has it too.

**How it showed.** Another job's restore gave a VERIFIED job without obligations its blanks. The next `audit --all` refused it with "the audit has not compared this shard". A second one passed, but the job's status kept the failed audit.

**Cause.** The audit's own run settles the blanks for which it was started. Its report then has no shard, and an empty report never passes.

**Fix.** None was tried. To let an empty report pass would weaken the rule for every audit, and the refusal loses nothing.

**Test.** `OpenRestoresTest.anotherJobsRestoreFailsNoAudit` is expected to fail.
