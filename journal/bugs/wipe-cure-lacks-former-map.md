# After a wipe, a job whose map had grown could not be bundled

**Found by** the tester of the operator's tools (a model).

**How it showed.** A shard was released, the map got an entry, and the work store was wiped. After the manual's cure, `bundle` exited with 2, so
no later release could be backed up.

**Cause.** `Bundle` demanded each release's former map, which the earlier bundle's `manifest/` did not hold.

**Fix.** A bundle takes a former map if the work store still has it, and goes on without it otherwise.

**Cost.** The former map stays lost to later bundles.

**Test.** `FormerMapTest`.
