# A mark that landed after a wipe could hide a release

**Found by** a review of [the marks](../marks-that-cannot-mislead.md) (a model).

**How it showed.** In the model (`WIPE` with `OLD_MARK`) and in a test. A leader's write timed out, it reported a release under a later mark, and it died. The marks were deleted, and the old write landed. The follower that held the release lost its disk, and the cluster opened without the release.

**Cause.** After a wipe, each node wrote again the mark that it had. A follower's is old, so only the leader's covered the release.

**Fix.** A node that notices a wipe counts its mark as incomplete until it covers all that the node held at that time. The model then holds with one late write.

**What stayed.** Late writes of two nodes still misled, and so did one beside an election before the wipe was noticed. [Anchors](late-marks-of-two-nodes.md) close both.

**Cost.** After a wipe, a node whose last entry is not known to be committed has no complete mark until there is a leader.

**Test.** `WorkStoreFaultsTest.aWriteThatLandsAfterAWipeHidesNoRelease`.
