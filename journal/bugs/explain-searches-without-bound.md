# `explain` would read a shard of any size on the client

**Found by** its author, and mended by a tester (a model), after 0.8.0. No release has this search.

**What happened.** For a key past the cap, `explain` read each file of the shard whole, one after the other. A shard of 13 billion rows would have taken hours or days.
It also gave a key that lay only in the archive no word of caution, although a listed `extra` key gets one.

**Options.** The key indexes would narrow the search to a few row groups. But they are scratch, and need the hash key, so workers would have to search them in a new kind of task.
That was not built: whoever has more offenders than the cap will not explain them one by one.

**Fix.** The command adds up the files while it walks the manifest, and refuses at 2,000 files or 4 GiB, before it reads any. Those limits are estimates for a few minutes, and were not timed.
A key that it finds on one side gets the caution of a `missing` or an `extra` key.

**Test.** `ExplainAdviceTest`. It reaches the limit on files, and not that on bytes.
