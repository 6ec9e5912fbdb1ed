# One job closed an erasure for files that it could not read

**Found by** a tester of erasures (a model).

**How it showed.** An audit closed a shared erasure while another job's files, which had other column names, still held selected rows.

**Cause.** A job finished an erasure for every job whose files it had listed.

**Fix.** A job that owes rows finishes only by its own look, unless a release has moved its rows into the looking job's archive.

**Cost.** Each job of a shared archive needs its own audit, as the manual already said.

**Test.** `ErasureJobsTest.aJobWithOtherNamesCountsAndFinishesItsOwnRows`.
