# A job with swapped sides lists a released key as `extra`

**Found by** the random operator, under the seed -6106, the only one of 20,000 sequences that failed.

**How it shows.** A shard is released, and a row is deleted from the database. A second job has the sides swapped, and both are rewritten: the released source is compacted and damaged, and a new export
replaces the archive. That job lists the deleted row as `extra`. It says to keep the row, and no row is lost.

**Cause.** Not traced. It looks like [a rewritten and damaged copy](k5-rewritten-copy-lists-released-keys.md), of the released source this time, in which no file and no digest is recognised.

**Fix.** Open, and not attempted, since it was found too late. The same steps fail on the build before the latest fixes.

**Test.** `RandomOperatorTest.aRewrittenSourceOfAReleaseIsNotExtra`, which is expected to fail.
