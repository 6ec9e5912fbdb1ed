# A client and a cluster of different versions worked together

**Found by** a model, as a tester.

**How it showed.** With the new version installed but the nodes not restarted, the upgrade's `verify` and `audit` passed on 0.7.0's nodes, and so did `release`. `status` hid an open erasure. A forgotten client of 0.7.0 dropped the new alarms.

**Cause.** Only nodes compared their versions, and a client passes over the fields that it does not know.

**Fix.** shardproof posts its own requests below `/v1/client-2/`. A node of another version has no such path, and so refuses before it does anything. Scripts keep the documented paths.
Earlier clients use those too, and are told from scripts by `Shardproof-Exchange` together with the JDK's own `User-Agent`.

**Options that lost.** A version in the reply comes too late, since the old node has recorded the act by then. Asking first costs each command a round trip.

**Cost.** A Java program that sends `Shardproof-Exchange` must set a `User-Agent`. The number in the path has to be raised by hand.

**Test.** `MixedVersionsTest`.
