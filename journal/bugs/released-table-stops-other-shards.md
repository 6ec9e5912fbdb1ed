# One unreadable table ended every shard's run

**Found by** a tester (a model).

**How it showed.** A column was added to a released table. Each `verify` then ended early, and another shard stayed VERIFIED although all its rows had changed.

**Cause.** The failure ended the run before the listing that would have voided the other shard. An outage of one server did the same.

**Fix.** The run goes on without such shards, and refuses them at its end. A fault of the table voids its verdict, and an outage does not.

**Cost.** None.

**Test.** `FreshReadsTest#aReleasedTableThatCannotBeReadStopsNoOtherShard`
