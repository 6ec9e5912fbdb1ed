# An outage ended a run if the leader itself had to read just then

**Found by** the author of [paused runs](../waiting-out-outages.md), who left it open.

**Cause.** Tasks waited out an outage, but `Session.offLoop` turned every failure of the leader's own requests into a refusal. Gates share those steps, and must not wait.

**Fix.** While the job has a run, the leader repeats a request to a store that is down or whose keys have expired. It notes the outage where a worker's would be noted, so `status` gives the cause, and a gate's `Patience` ends the gate as before.
Repeating the whole round was the alternative, but a round would have refused shards in between. Keys that are turned away outright still end the run, since they may be the leader's alone.

**Test.** `SessionTest.theLeadersOwnReadWaitsOutAnOutageOnlyWhileTheJobHasARun`. It was not tried on real processes.
