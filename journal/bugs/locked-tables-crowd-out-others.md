# A gate gave up before a sound table had had its turn

**Found by** a developer (a model), as a gap in [an earlier fix](unreadable-table-stops-other-releases.md).

**How it showed.** With one connection and three locked tables, the gate gave up on a fourth that it had never tried.

**Cause.** Each locked table holds its connection for 10 s, and a gate gives up after 20 s in which nothing has ended.

**Fix.** A job is not stuck while one of its reads has yet to fail, unless the last failure of that server was no mere lock.

**Cost.** Such a gate takes 10 s for each locked table and connection, for each step of a sound one.

**Test.** `ServerLimitsTest#aJobIsNotStuckWhileATableWaitsBehindLockedOnes`
