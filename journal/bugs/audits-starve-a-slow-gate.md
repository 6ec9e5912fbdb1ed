# Audits on a timer starved a slow gate

**Found by** a reader of the code, and reproduced by a developer (a model).

**How it showed.** A release whose every attempt outlasted the time between two audits of its job never ended. A database's gate can take hours.

**Cause.** An audit reads afresh, so it gives the job a new revision, and that cancels all its commands. The gate began again each time.

**Fix.** An audit waits for those commands of its job that have begun again once. Letting it wait for every gate would have spared that repeat, but an operator who suspects damage should be able to audit at once, and a gate must not rest on scans from before that audit. Only the audits of the command's own jobs wait, so this wait has no limit. I first counted only the announcing job of an erasure, and a tester starved one with the audits of a job that shared its archive.

**Cost.** An audit can wait for as long as one gate or erasure of its job takes.

**Test.** `OvertakenGateTest.itEndsAlthoughEachOfItsAttemptsOutlastsTheAuditsTimer`, and the test after it.
