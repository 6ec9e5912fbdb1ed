# A release was recorded although its caller had been killed

**Found by** a review of the fix for [abandoned checks](k34-abandoned-checks.md) (a model).

**How it showed.** A `release` was killed while the gate listed the source. The cluster finished the check, and recorded a release that nobody had been told of.

**Cause.** The JDK's HTTP server does not look at a connection between a request and its reply, and offers a handler no way to.

**Fix.** While an operator's request waits, the node reads the connection's channel without blocking, which shows an end of stream or a reset. The gate asks each second, and
last just before it commits. Every other change asks once the log has let it begin, and [again after it has stored a shard map](leaver-recorded-after-its-map.md). A follower that has passed a request on hangs up on the leader in turn. TCP keep-alive
finds a machine that is dead or cut off within 20 s. What the check's listing has shown is still recorded, since a void must never be dropped.

| Option that lost | Why |
|---|---|
| A lease that the client renews | It covers no script that uses `curl`, and a loaded client would lose it. |
| Sending the head of the reply early, and then blanks | The status could no longer tell a failure, and only the second write after a hang-up fails. |
| Reading `/proc/net/tcp` | A reset connection is simply absent there, and so may be a sound one while the table changes. |

**What cannot be closed.** A caller can always die between the last look and the reply. The record then says that the source may be gone, which only makes later checks stricter.

**Cost.** Three private fields of the JDK's server are read, for which `jvm.options` opens its package. On a later JDK that lacks them, a node warns at its start and serves as it did before; `ExchangeChannelsTest` fails if the build's JDK is one. A client that shuts its sending side after the request counts as gone.

**Test.** `KilledCallerTest`, and `StalledExchangesTest.theLeaderLearnsThatACallerHasHungUp`. Keep-alive has no test, since a loopback connection cannot be made to lose packets without privileges.

**Since then,** [Jetty has replaced the JDK's server](../http-server.md), and the workarounds with it.
