# A slow check failed behind a load balancer

**Found by** the tester of the cluster's fixes (a model).

**Cause.** The question whether a request is still held reached another node than the request, so the client took its connection for silent, again and again.

**Fix.** A node that does not hold the request asks the other control nodes, for up to 3 s.

**Cost.** Behind a load balancer, a few more small requests every 4 s while a request waits.

**Test.** `StalledExchangesTest.aNodeHoldsASlowRequestUntilItHasAnswered`.
