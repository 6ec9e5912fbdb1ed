# A scan from before a finding ended the doubt about a rotten file

**Found by** the tester of the cluster under faults (a model).

**How it showed.** One job had read a file, and was still busy with the rest of its chunk. The file rotted, and another job found that. The first job's scan then reported, its next `verify` read nothing, and `release` printed the only sound copy.

**Cause.** A finding made a job forget only the scans that the ledger had at that moment.

**Fix.** A finding also overtakes the overlapping scans that are under way, and recalls those that wait for their entry. An overtaken scan runs again under a random id. After each finding, a job's archive scans have other task ids, so that no earlier task can answer them after a fail-over.

Two simpler cures lost. Repeating every scan that began before any finding would repeat most of a first run, which finds damage all the time. Putting the findings' spans into the ids of kept scans would keep those spans in the ledger for good.

**Cost.** A chunk that overlaps another job's finding may be read once more. After a fail-over, a job repeats the scans that had been under way since before its last finding.

**Test.** `SharedFindingsTest.aScanFromBeforeAFindingEndsNoDoubt`.
