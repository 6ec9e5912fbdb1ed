# A run that releases skipped the test for a recovery

**Found by** the checker of changed tests, by reading (a model).

**How it showed.** It was not run. `POST /v1/verify` with `release: true` counted as a mere answer, so neither the marks nor the witness were looked at anew.

**Cause.** `Stakes` listed only checks and acts.

**Fix.** Such a request counts as a deletion. That guards only the run's start: a recovery during the run is not yet ruled out where it releases.

**Cost.** Two readings of the marks for such a request.

**Test.** `StakesTest`.
