# A request on a silent connection waits for good

**Found by** the tester of clients, access and stress (a model).

**How it showed.** One connection to a healthy leader went silent without a reset. A command still waited after 130 s, and a worker stayed alive and took no more tasks.

**Cause.** A POST had no time limit. `ClusterClient` probed on another connection, and waited for as long as that node said that it led.

**Fix.** Each attempt carries an id, which the node holds from the request's headers to the reply's last byte. A client that has received nothing for 4 s asks
on another connection whether the node still holds it, and repeats the request after two denials. After six silent connections it exits with 3. A time limit
was rejected, since a check may take minutes, and a repeat would start its listing again.

**Cost.** One more small request every 4 s while a request waits. A worker whose poll is hit loses its leases, since it notices only after about 10 s.

**Test.** `StalledExchangesTest.aRequestIsRepeatedOnceItsConnectionIsSilent` and `aNodeHoldsASlowRequestUntilItHasAnswered`.
