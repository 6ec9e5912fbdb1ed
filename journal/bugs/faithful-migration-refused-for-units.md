# A faithful migration was refused for a unit that a home once had

**Found by** the random operator, extended by a tester (a model).

**How it showed.** After an archive had been rewritten in milliseconds, or half of it had moved, a job that compared every column was refused as `released-rows-at-risk`.

**Cause.** The job's unit had to equal that of every home in the obligation's lineage, stale ones too. Otherwise the gate did not even look for the rows in the job's own archive.

**Fix.** It now looks there in any unit, since a wrong one gives another digest.

**Cost.** A wrong unit is refused only after a read of the new archive.

**Test.** `DisguisedArchiveTest.theDigestDecidesWhetherARewriteInAnotherUnitHasTheOwedValues`.
