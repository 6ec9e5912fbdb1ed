# A commit between a gate's listings left a part of a table to one worker

**Found by** a tester (a model), after a hint from the author of [the second look](../counting-listers.md). This was during the work on 0.9.0.

**How it showed.** After a commit between the two listings, only one worker planned the new state's parts, and the release passed. Had that worker been on a copy, a metadata file that the real store lacks would have gone unnoticed.

**Cause.** The second listing barred whoever had planned the part of the same number, but a commit changes what the numbers stand for.

**Fix.** Parts are matched by the table's state and their content. A part that the first listing lacks is planned by one worker and offered to another, which takes the plan over only if it reads the same metadata. Listing again until the state stands still would never end on a busy table.

**Test.** `TableOnNodesTest#twoWorkersPlanEachPartOfACommitThatComesBetweenTheListings`
