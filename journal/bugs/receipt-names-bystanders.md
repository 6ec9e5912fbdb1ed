# A receipt named callers who had asked for no release

**Found by** the tester of clients, access and stress (a model).

**How it showed.** Ana asked for a release while Bob's plain `verify` waited in the same queue. The signed receipt said `releasedBy: bob, ana`.

**Cause.** `Verification` joined the callers of all the runs that it had merged, and passed that to the release.

**Fix.** A release names only the callers of the runs that asked for one.

**Cost.** None.

**Open.** If two callers' releases of different shards wait in one queue, each receipt still names both.

**Test.** `ReleasedByTest`, whose case for the open part is marked as a known bug.
