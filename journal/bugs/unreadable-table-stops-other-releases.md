# An unreadable table stops other shards' releases (open)

**Found by** the tester of the fixes to databases (a model).

**How it showed.** One shard's table could not be read, and the release of another shard was refused.

**Fix.** None has been tried, and there is no test yet.
