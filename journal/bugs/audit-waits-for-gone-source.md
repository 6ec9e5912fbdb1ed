# An audit waited for ever for a source that had been switched off

Found by a test of [paused runs](../waiting-out-outages.md) on real processes, before any release had the fault.

**Symptom.** After a release the source's keys were revoked, or its server was stopped. 0.8.0 audited the archive alone, at once or after ten minutes. Now the audit never ended.

**Cause.** An audit first tries to list the sources too, and goes on without them if that fails. But a run now waited out every outage, so the listing could no longer fail.
The same held for the probe that asks whether a source's bucket replicates its deletions.

**Fix.** `RunPause.waitOnlyFor` names the tasks that the run cannot do without. That listing, and the probes of an audit that has lost its sources, give up as they did before.

**Tests.** `GoneSourceTest`, and `FailingFleetTest.aTaskWithoutWhichTheRunCanGoOnGivesUp`.
