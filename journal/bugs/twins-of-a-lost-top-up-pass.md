# After a restore, twins of a lost top-up passed on its copies

**Found by** the builder of `unique: false`, and reproduced by a tester (both models). No release had it.

**How it showed.** A shard was released, a bundle was saved, and a top-up was released and deleted. The ledger was then restored from that bundle. Late rows that equalled
the top-up's were VERIFIED without copies of their own, so their release would have lost them. An account whose checkpoints had seen the top-up was stopped at the gate, but no other.

**Cause.** Only unreleased shards got a blank. With a unique key that is enough: the same sequence passes there too, and rightly, since an equal row is the same row.

**Fix.** Under `unique: false`, a released shard gets a blank too. While it is open, the shard passes only if no source row lies outside its releases. Such a pass ends the blank, because an archive with
just the owed rows holds no lost top-up. If late rows are already there, no content tells their copies from a lost top-up's, so the operator must `withdraw` the blank.
An audit passes over this blank, since it sees a lost top-up as surplus rows.

We did not go by the times of the archive's files, which any compaction changes.

**Test.** `RepeatingKeysTest.twinsOfATopUpThatABundleLacksDoNotPassOnItsCopies`.
