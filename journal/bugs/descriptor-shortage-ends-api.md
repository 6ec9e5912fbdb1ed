# A short lack of file descriptors ended a control node's API for good

**Found by** the second tester of the record (a model).

**How it showed.** After 3 s without descriptors, the leader's HTTPS port finished no further handshake. It went on leading, so the whole cluster was silent.

**Cause.** In the JDK's `ServerImpl`, a failed `accept` skips the selection that flushes cancelled keys. Registering a kept connection again then throws in every turn of the
dispatcher, before it selects.

**Fix.** A node whose dispatcher has been idle for 3 s connects to its own port once a second. After ten connections that were not dispatched, it closes the
server and opens a new one. Asking `/health` was rejected, since a node that is only overloaded would fail that too.

**Cost.** An idle node makes one local connection every 4 s. The API is away for about 13 s after such a shortage.

**Test.** `DispatcherWatchdogTest` covers the detection. The race itself, and the new server, were shown only by the tester's script.

**Since then,** [Jetty has replaced the JDK's server](../http-server.md), and the workarounds with it.
