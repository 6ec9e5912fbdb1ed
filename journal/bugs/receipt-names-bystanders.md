# A receipt named callers who had asked for no release

**Found by** the tester of clients, access and stress (a model).

**How it showed.** Ana asked for a release while Bob's plain `verify` waited in the same queue. The signed receipt said `releasedBy: bob, ana`.

**Cause.** `Verification` joined the callers of all the runs that it had merged, and passed that to the release.

**Fix.** A receipt names only the callers of the runs that asked for its own shard's release. A first fix still named all who asked for any release.

**Cost.** Shards that different callers release from one queue are checked one group after another.

**Test.** `ReleasedByTest`.
