# Released keys were `extra` in a rewritten copy of the archive

**Found by** the tester of the deletion gate (a model).

**How it showed.** After every file was recompressed, a second job listed the released keys, with the advice to keep them.

**Cause.** A copy was recognised only by the bytes of its files, and a release keeps no keys.

**Fix.** Where the shard's archive has as many rows as a release, alone or beside the source's, `RewrittenCopies` sums them up under the other job's secret. An equal digest refuses the shard. Whatever the counts, a job that could read the released archive lists no `extra` key once that archive lacks a file, or has failed a read or an audit.

**Wrong turns.** To refuse by key or by count alone would take their lists from unrelated tables of one schema. So would a sample of row hashes kept with each release, since two tables may share rows, and earlier releases have no sample.

**Still open.** A copy that is also damaged or sharded otherwise, or whose new source has only some of the released rows beside new ones, fits no equation. A sum shows nothing of a subset, so such a copy looks like another table. Its keys are listed, with the advice to keep them, but only while the released archive is whole.

**A failed attempt.** Every archive of the same columns with more rows than the release was refused, unless a digest showed other rows. That mended the open case, but `soDoesOneWithMoreRows` failed: a sound second table lost its list of keys for good. Nothing in the ledger separates the two, since it has only a count and a sum. An exact fix would read the other job's archive, with that job's layout and keys, and look each `extra` row up there. It has not been built.

**Why no lookup ends it.** A copy with one altered row and another table that shares five of six rows are the same bytes, and `anotherTableWithTheSameKeysAndCountsGetsItsList` demands a list for them. So no rule can
recognise every damaged copy and keep every other table's list. A lookup could mend the other two cases, at the price of a second job's reads inside a run. No row is at risk in any of the three, since the keys
are marked to be kept, and the shard is refused once the released archive is not whole.

**Cost.** One more read of the shard, only where the counts fit, and one listing of the other archive for a MISMATCH. A table of the same columns gets no list of `extra` keys between a compaction of the released archive and its next `verify`.

**Test.** `RewrittenCopyTest`. Its `releasedRowsAreKnownUnderAnyExport`, `andInADamagedCopy` and `andUnderAnotherShardRule` are expected to fail.
