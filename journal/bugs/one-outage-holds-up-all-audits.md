# One job's outage held up `audit --all`

**Found by** the author of [paused runs](../waiting-out-outages.md), who left it open.

**Cause.** The command waited for each audit in turn, and an audit now waits out any outage.

**Fix.** An audit that has stood still for 5 s goes on unwatched, and the command comes back to it after the others. Starting all at once would have lost the files that a later audit can skip because an earlier one has read them.

**What remains.** The audit of a moved archive is forgotten ten minutes after its end. If the other audits take longer than that, the command reports that job as not audited.

**Test.** `UnaidedRunTest.oneJobsOutageHoldsUpNoOtherJobsAudit`.
