# A late row hides that an erasure has begun (open)

**Found by** the tester of the last fixes (a model).

**How it showed.** One row of an open erasure had gone, and a late one had come. A second erasure selected the gone row too, and closed. After the first was withdrawn, the audit passed with that row, and failed without it.

**Cause.** `Announcement.noteBegun` compares counts, so the second erasure did not wait for the first.

**Fix.** None yet. Comparing digests is untried.

**Cost.** An erased row is owed again. No row is lost.

**Test.** None yet.
