# A command that waited for a listing of a forgotten job never ended

**Found by** a tester (a model), who read every future that a procedure can wait for.

**How it showed.** An `erase` waited behind a gate's listing, and the job was forgotten. The `erase` never answered, and its two threads stayed until the leader changed. A run can wait in the same place.

**Cause.** When a listing ends, `ChangeDetector` starts the next for all who wait. That start reads the job, which threw inside a callback whose failure nobody saw.

**Fix.** The next listing of a job that is gone is cancelled, like the rest of its session. The `erase` then answers that there is no such job.

**Test.** `GateFaultsTest.aForgottenJobEndsACommandThatWaitedBehindAListing`.
