# An old count of deletable files let the last copy of lost rows go

**Found by** a tester of 0.7.0's erasures and gate (a model).

**How it showed.** A range job's released files were moved aside and back, while as many of another range's files went. After `erase --gone`, `release` printed the last copy without a waiver.

**Cause.** A count of 0 was used again whenever a listing had the same number of files.

**Fix.** A count carries the digest of its listing, and the gate takes only one that has its own listing's. Counts of 0.7.0 have none, so they are made again. The test for losses also moved inside the fenced attempt, so that it sees an `erase --gone` that arrives during the gate.

**Cost.** One more counting task after each change of a ranged source.

**Test.** `LaterLossTest.aCountOfDeletableFilesHoldsOnlyForItsOwnListing`.
