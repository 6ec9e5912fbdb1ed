# An outage that had ended failed a later check

**Found by** a tester of the record (a model).

**How it showed.** The store came back just after a worker's last try. A `check` that began then got no answer.

**Cause.** The look still waited for the leader, and dated the worker's failure to its own end.

**Fix.** The outage is dated to the last worker's answer.

**Cost.** None.

**Test.** `WorkerViewsTest.anOutageThatEndedWhileTheLeaderStillLookedFailsNoLaterCheck`.
