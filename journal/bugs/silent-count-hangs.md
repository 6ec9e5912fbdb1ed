# A silent connection held a count for a day

**Found by** a tester (a model).

**How it showed.** A proxy lost one connection, and a `verify` of five rows had not ended after 11 minutes.

**Cause.** The socket's timeout was that of the statement.

**Fix.** After 15 s of silence, a second connection asks whether the server is working on it. The same `verify` now ends within 35 s. [The options](../database-guards.md#silence) are in the journal.

**Cost.** A long statement adds a brief connection every 15 s, beyond `connections`.

**Test.** `SilenceTest#aConnectionThatAProxyHasLostIsNamedAndReplaced`, `SilenceTest#aServerThatIsWorkingIsWaitedFor`
