# `release` printed a file that a branch needed

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** The archive imported the source in place, made a branch, and compacted main. Deleting the printed file broke the branch.

**Cause.** Only the current snapshot was read.

**Fix.** A check or release refuses while any branch or tag names a file outside the table. Older snapshots without a name do not count.

**Cost.** One worker reads the manifests that only branches and tags have, at each gate.

**Test.** `TableStoriesTest.noFileIsReleasedThatATagStillNeeds`.
