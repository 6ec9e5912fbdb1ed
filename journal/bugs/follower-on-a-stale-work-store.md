# A follower on a stale copy of the work store swallowed a restore's evidence

**Found by** reading, as the remains of [another fix](follower-without-work-store.md). No release had it.

**How it showed.** A follower's `--work` led to a copy, which held the file that the leader had written as it started. So the follower kept a restore's evidence there, and confirmed it. It also told `bundle` that every later object was lost.

**Cause.** The test went the wrong way. That a follower sees the leader's writes does not show that the leader sees the follower's. A fresher file of the leader's would still pass a replica.

**Fix.** Before it keeps anything, a follower writes a random object, asks the leader for it, and deletes it. Reads need no test, since each object is checked against its name. But only the leader may answer that one is lost.

**Cost.** A write, a request to the leader and a deletion for each batch of up to 4 MB, in place of one read. It was not timed. Followers now also serve after a wipe of the work store.

**Test.** `FollowerTransferTest`.
