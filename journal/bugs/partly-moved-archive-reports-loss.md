# An archive that was moved in part fails its audit (open)

**Found by** the tester of stores and plain files (a model).

**How it showed.** A second job released one month of an archive into a colder one. The first job's audit was MISMATCH under either path, although no row was lost.

**Cause.** An obligation has one home, and all its rows must be proved there.

**Fix.** None yet. A digest is a sum, so a proof could add the rows of two homes. The gate could record the second home when it moves part of an obligation. That was not tried: expiry, cleared files, erasures and other jobs' gates each assume one home, and an audit that passed without all of them would pass too much.
`erase --gone --shards` under the first job is a way out that loses nothing, since the second job owes the moved rows. It accepts any other loss in that shard too.

**Cost.** None so far.

**Test.** `SplitHomeTest.theAuditFindsTheRowsInBothArchives` is expected to fail.
