# Accepting one tenant failed the late rows of another

**Found by** the random operator (a model wrote its oracle).

**How it showed.** After `erase --gone --match`, the audit failed on the verified late rows of another tenant. If both had late rows, their top-up was refused too.

**Cause.** A verdict had no tally before an audit, so the acceptance outdated it and put nothing in its place.

**Fix.** A later verdict of an audited shard gets its tally at the end of its run. An acceptance changes the named tenants both in what is owed and in what is verified. A top-up finds its base tenant by tenant.

**Cost.** Such a `verify` reads the archive again where it has changed since the last tallies, and all of it if scratch was lost.

**Test.** The cases of `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed` on verified, checked and split top-ups.
