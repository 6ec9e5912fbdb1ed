# A new leader waited only 15 s for a database

**Found by** a model that read the journal and the code.

**How it showed.** The manual promises 10 minutes. A leader that took over during an outage refused the read after 15 s.

**Cause.** It took a server that had never answered it for a mistyped one.

**Fix.** A server whose reads begin in a leader's first 10 s counts as known.

**Cost.** An address that is mistyped in those seconds is retried for 10 minutes.

**Test.** `ServerLimitsTest#aNewLeaderWaitsOutAnOutageAsItsPredecessorWould`
