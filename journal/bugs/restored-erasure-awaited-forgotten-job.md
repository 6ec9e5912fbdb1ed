# A restored erasure waited for a forgotten job

**Found by** a tester (a model).

**How it showed.** One of an erasure's jobs was retired and forgotten. After a restore of the other, the erasure never closed, so erased rows that came back passed audits.

**Cause.** No bundle had what the ledger remembers of forgotten jobs.

**Fix.** Each bundle carries `RemovedJobs`: their names, their tables and the archives in which they erased. For an earlier bundle, the obligations that they have left give the names.

**Cost.** A few bytes for each forgotten job in each bundle.

**Test.** `RestoredErasuresTest.anErasureWaitsForAnUnrestoredJobUnlessThatWasForgotten`.
