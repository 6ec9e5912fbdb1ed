# Each repair made the leader read every root

**Found by** counting the requests of a repair among 1,000 shards. No release had it at each repair.

**How it showed.** The control nodes made 2,119 requests to the work store instead of 110.

**Cause.** A repair drops its shard's tally. The removal of evidence took that for a page, and so searched all the job's manifests for a node that leads to it. None ever does.

**Fix.** `EvidenceNames` keeps tallies apart, and a search ends once only tallies are left.

**Test.** `EvidenceRemovalTest`.
