# One misread bit passed a shard

**Found by** the tester of the stores (a model).

**How it showed.** A read that undid a real difference gave VERIFIED.

**Cause.** A clean job was read once, whether or not a checksum covered the read.

**Fix.** [Every scanned byte is confirmed](../confirmed-reads.md) by the store's checksum or a second read. The random operator no longer excuses this.

**Cost.** See that page.

**Test.** `ConfirmedReadsTest.aMisreadThatUndoesADifferenceDoesNotPassTheShard`.
