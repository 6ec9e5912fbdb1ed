# A repeated release kept the identifier of a server that had restarted

**Found by** the developer (a model), while fixing its neighbours.

**How it showed.** The manual says to release again after a restart. That printed the old identifier, which the guard refused for ever.

**Cause.** A receipt was replaced only if something other than its server differed.

**Fix.** Another identifier gives another receipt.

**Cost.** None.

**Test.** `GuardedDropTest#aReleaseAfterARestartNamesTheRestartedServer`
