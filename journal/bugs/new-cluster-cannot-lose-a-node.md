# A new cluster that had begun to answer could not lose a node

**Found by** one failure of `LeaderLosesInputTest`. The test was then made to wait, and the manual gained a caveat.

**How it showed.** Two of three new nodes elected a leader and answered. One of them stopped before the third had joined, and the other two stayed silent for good.

**Cause.** The third node had neither entries nor a high-water mark. That is also how a node looks that has lost its disk after a wipe of the work store, so it rightly waited for the absent one.

**Fix.** The leader of a log without entries serves only once it has read a complete mark of every node (`FirstTerm`). After 15 s it serves anyway and logs who is missing, since such a node is then the one that the cluster has lost.
No rule of admission changed, and the model already lets a leader wait at any moment.

**Rejected.** A founder could write the others' first marks. But a node without a complete mark may vote in any term, because its lack bars every admission by the marks, and [another node's mark for it removes that bar](known-k31-missing-marks.md).

**Cost.** A new cluster's first answer waits for its slowest node, once in its life.

**Test.** `NewClusterTest`, which holds the third node back. `LeaderLosesInputTest` again waits only for a leader.
