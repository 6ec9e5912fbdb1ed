# Released keys were `extra` in a rewritten copy of the archive

**Found by** the tester of the deletion gate (a model).

**How it showed.** After every file was recompressed, a second job listed the released keys, with the advice to keep them.

**Cause.** A copy was recognised only by the bytes of its files, and a release keeps no keys.

**Fix.** Where the shard's archive has as many rows as a release, alone or beside the source's, `RewrittenCopies` sums them up under the other job's secret. An equal digest refuses the shard. **Still open:** a copy that is also damaged or sharded otherwise, or whose new source has only some of the released rows beside new ones, fits no equation. Its keys are listed with the advice to keep them.

**Wrong turns.** To refuse by key or by count alone would take their lists from unrelated tables of one schema.

**Cost.** One more read of the shard, only where the counts fit.

**Test.** `RewrittenCopyTest`, whose last case is expected to fail
