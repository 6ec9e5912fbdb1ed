# An audit passed the loss of accepted late rows

**Found by** the random operator (a model wrote its oracle).

**How it showed.** A late row was archived, and `erase --gone` accepted its tenant or shard. The row was then lost, and the audit passed.

**Cause.** An acceptance did nothing if any digest fitted, even that of a mere verdict. Otherwise it also stored its rows without the late ones, as a base for the top-up,
and that base proved the obligation. So did the obligation's own digest, which lacks every row that an acceptance has added.

**Fix.** An acceptance is idle only if the shard holds just its owed rows. No base is stored, and an outdated digest proves nothing in an accepted shard. [The design](../accepted-rows.md) has the details.

**Cost.** A top-up over accepted late rows reads the archive at least twice more.

**Test.** Several cases of `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`, such as "an acceptance that finds no loss leaves late rows unowed".
