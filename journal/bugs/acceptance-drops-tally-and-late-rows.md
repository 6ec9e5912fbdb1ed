# An acceptance lost its shard's tally, or another tenant's verified rows

**Found by** the random operator, at the seeds 700103 and 711248. Both failed a sound audit.

| How it showed | Cause | Fix |
|---|---|---|
| After `erase --gone --shards` and a top-up, accepting one tenant made another's late row owed. | The shard's tally went with the records that the first act had outdated, and the accepted rows got none. | A shard that had a tally gets a new one in the same act. |
| A tenant was accepted during an open erasure, which was then withdrawn. The other tenant's verified late row counted as unverified. | The late rows were admitted only beside what the erasure leaves, and the withdrawal dropped that record. | They are admitted beside the stored rows too, by the closest tally. |

**Cost.** Accepting a whole shard reads it once more if its files mix many tenants, as the next audit would have.

**Test.** `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
