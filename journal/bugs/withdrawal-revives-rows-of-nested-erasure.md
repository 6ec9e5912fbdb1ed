# A withdrawal made the rows of a closed erasure owed again

**Found by** the random operator, at the seeds 817289 and 817544. Erased rows that were back passed `verify` and `audit`.

**How it showed.** An erasure of two jobs was half done. A second one selected only rows of the first, was carried out, and closed. Then the first was withdrawn.

**Cause.** A remainder notes which rows two erasures share only if it can tell them from late rows: by finding all rows of the first, or by the count in its list.
A half-done erasure rules out the one, and a list with another job's rows the other. The second erasure then changed no digest and got no remainder, so its closing outdated nothing.

**Fix.** An erasure that overlaps another always gets a remainder, and a part whose share cannot be told is forgotten, as a redaction's was already. The withdrawal then drops that remainder, and the closing has outdated all earlier records.

**Cost.** After such a withdrawal the shard fails until `erase --gone --shards` accepts it. A sound archive failed there before too.

**Test.** `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
