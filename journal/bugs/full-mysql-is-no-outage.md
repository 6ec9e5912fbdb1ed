# "Too many connections" failed a release at once

**Found by** the tester of the fixes to databases (a model).

**How it showed.** A server was at `max_connections` for 8 s, and `release` was refused as `file-unreadable`. 0.7.0 had waited.

**Cause.** The new list of outages counted on that error's SQLSTATE, but an error before the handshake has none.

**Fix.** Its number is on the list.

**Cost.** None.

**Test.** `MysqlOutagesTest`.
