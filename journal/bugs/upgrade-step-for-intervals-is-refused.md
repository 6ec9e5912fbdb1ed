# The upgrade step for Spark intervals was refused after a release

**Found by** a tester of 0.7.0 (a model).

**How it showed.** 0.6.0 had compared a Spark interval as `int`, and released one shard. The changelog of 0.7.0 says to give the column the type `interval`, and that edit exits with 2.

**Cause.** The released digest was made of integers, so the job has to go on hashing them. The step overlooked jobs with a release.

**Fix.** The step now says to keep such a job for its audits, and to verify the other shards under a new name with the type `interval`. Reading the column as `int` again would pass months as microseconds, and allowing the edit would leave the job unable to compare its released shard.

**Cost.** None.

**Test.** The new step was run by hand on a state of 0.6.0.
