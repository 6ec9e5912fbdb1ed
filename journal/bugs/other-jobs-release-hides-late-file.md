# Another job's release hid the loss of a later file

**Found by** a tester (a model), in [the rule that lets another job's release account for a source](../three-reports-from-a-record.md#a-second-jobs-audit). No version had the bug. This was during the work on 0.9.0.

**How it showed.** One job released a shard. A late file came, and a second job on the same files listed it, but did not verify it. Then the whole source went, as it would under
a later release that a rollback has lost. The second job's audit passed, while 0.8.0 had called the shard `unaccounted`.

**Cause.** The release was held only against the second job's last VERIFIED. If that job had none, any release at all was enough.

**Fix.** One of the releases must also have as many files as any listing of the second job has shown since its last VERIFIED. A listing without a verdict leaves only that count.
A release's pages also count markers such as `_SUCCESS`, so a late file can still hide behind each marker. That leaves the case to the client's checkpoint, as for a job with a release of its own.
Refusing every shard without a VERIFIED was rejected, since it fails the sound audit of a job that only happened to list the source.

**Tests.** `TwinAuditTest.norForAFileThatWasListedAfterIt` and `itAlsoAccountsForASourceThatWasOnlyListed`.
