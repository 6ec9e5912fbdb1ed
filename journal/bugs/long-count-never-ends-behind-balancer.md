# A long count never ended behind a balancer

**Found by** the tester of replicas and poolers (a model).

**How it showed.** Behind HAProxy's `leastconn` with two standbys, every count of over 30 s was cut off as silent. The watch for silence had brought this.

**Cause.** The question whether the server was working always went to the idle standby.

**Fix.** If another server answers, the worker keeps that connection and asks again, up to eight times. A pool with no free connection still gives no answer, just like one whose server hangs, so the refusal now names that cause. Waiting there would bring back the hang.

**Cost.** Up to eight brief connections during a long statement at a shared address.

**Test.** `SharedAddressTest#aLongStatementOnTheBusierServerIsWaitedFor`
