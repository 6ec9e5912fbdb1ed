# Another job's audits starved an erasure

**Found by** a model, as the tester of a fix (`erase_starved_by_sharers_audits`).

**How it showed.** An erasure never ended while a job that shared its archive was audited on a timer.

**Cause.** [The fix for starved gates](audits-starve-a-slow-gate.md) made only the audits of the announcing job wait.

**Fix.** The audits of each of the erasure's jobs wait.

**Test.** `OvertakenGateTest.soDoesAnErasureWhileAJobThatSharesItsArchiveIsAudited`
