# The guarded deletion took a passing error for a lasting one

**Found by** a tester (a model), with a relay before real MinIO.

**How it showed.** One throttled listing of versions ended the search for late files, and the script exited with 0 while one stayed hidden. One `InternalError` for one key stopped all lanes for good. By reading, a throttled deletion also dropped the condition of time for the rest of its lane.

**Cause.** Each caller guessed what a failure meant: a missing right, a changed file, or a rejected condition.

**Fix.** One function says whether an error may pass. A listing is then repeated, up to six times in about a minute. A deletion is never just repeated: what it left is listed again first, since a store may ignore the conditions. If the versions cannot be listed for any reason, after a deletion that made markers, the script stops with 1.

**A wrong guess,** which a new tester (a model) found. The first fix took the CLI's "reached max retries", and its status 255, for a passing error. With `AWS_MAX_ATTEMPTS=1` every error has that note, so a rejected time was sent seven times and nothing was deleted. Only the error's code or a lost connection counts now.

**Cost.** An account without `s3:ListBucketVersions` used to get a warning, and now deletes only one page in each lane.

**Tests.** `GuardedDeletionTest.versionsThatCannotBeListedAreNotTakenForAbsent` and `aPassingErrorCostsNeitherTheDeletionNorItsCondition`.

**The same mistake elsewhere.** Another tester (a model) read that a failed `jq` counted as "no object is left", so that the script would report deletions which it had not made. That now stops the lane (`aFailureOfJqIsNoSuccess`).
