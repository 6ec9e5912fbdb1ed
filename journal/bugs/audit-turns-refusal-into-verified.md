# An audit turned the refusal of an absent export into VERIFIED

**Found by** the tester of the deletion gate (a model).

**How it showed.** The job named a next export that did not exist. `verify` refused it, but after `audit`, `status` exited 0.

**Cause.** The audit's verdict on the release was shown as the job's verdict on that export.

**Fix.** A job's status shows a VERIFIED with the objection `released-terms-differ` as REFUSED. Only the audit's result shows it as
VERIFIED. Auditing such a shard in a copy was the other choice, but it reads the archive twice, and records no loss.

**Cost.** The history still has the audit's VERIFIED, with its objection.

**Test.** `AuditResultTest.anAuditLeavesTheRefusalOfAnExportThatIsNotThere`.
