# An outage left a lone worker's word on expiry unconfirmed

**Found by** the tester of the fixes to the cluster (a model).

**How it showed.** The only worker read a replica without the lifecycle rule. A release was rightly refused, but passed if the real store had an outage of 45 s that began after the look.

**Cause.** `SecondOpinion` took the leader's silence for agreement. Listings had the right test, and this second use of the same rule lacked it.

**Fix.** If the leader should see the archive, and has not answered, the check ends without a permission. Only if it [may not ask](leader-may-not-ask-about-expiry.md) do two or more workers stand in for it.

**Cost.** A cluster with one worker, whose control nodes may list the archive but not read its lifecycle rules, permits no deletion. The message names the cure.

**Test.** `WorkerViewsTest#theWorkersWordOnExpiryNeedsTheLeaders`.
