# An accepted loss blocked a top-up for good

**Found by** a tester of erasures (a model).

**How it showed.** `erase --gone` took in a late row, whose top-up was refused from then on.

**Cause.** No record had the accepted rows without the late one.

**Fix.** The acceptance also records its rows without the keys of a waiting top-up. Later rows that lie wholly within accepted ones need no recorded
base. See [the design](../outdated-digests.md).

**Cost.** One read of the shard by keys in either case.

**Test.** `OutdatedRowsTest.anAcceptedLossBlocksNoTopUp`.
