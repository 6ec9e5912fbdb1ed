# Old marks that landed after a wipe passed for the latest

**Found by** a review of [the first fix](late-mark-after-wipe.md) (a model).

**How it showed.** In a test, and in the model (`WIPE` with `NO_ANCHOR`). The marks were deleted, and old writes of both nodes that held a release landed afterwards. One of those nodes lost its disk,
and the cluster opened without the release. One late write was enough if the other node wrote its old mark again, after an election, before it had noticed the wipe.

**Cause.** Every file among the marks could come from a request that the store's client had given up on or repeated. So late writes could rebuild any earlier state of the folder.

**Wrong guess.** We had taken this to be the same as a restored backup, and so beyond any fix. But a request that was sent once, and answered, cannot land again.

**Fix.** Before its first complete mark, a process writes an *anchor* under a random name, with a single attempt. After a failure it takes another name. Each complete mark names the anchor, and a node's
mark counts as complete only while such an anchor is there. A wipe removes the anchor for good. A mark without its anchor still shows that later entries existed.

Marks of earlier versions name no anchor, and count as they did, so that a cluster can be upgraded while a node is down. The first fix still guards against one late write of those.

**Cost.** One write at each start and after each wipe, and one more read for each node whenever the marks are read.

**Test.** `LateMarksTest`, which repeats every early write after the wipe, and `MarkFilesTest`.
