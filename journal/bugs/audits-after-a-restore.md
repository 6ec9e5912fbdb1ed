# Five more audits passed the loss of rows that were deleted without a known release

**Found by** the tester of the last fixes (a model).

**How it showed.** In each case an audit exited with 0, although rows were on neither side. The tests are in `CertifiedRowsTest`.

| Case | Cause | Test |
|---|---|---|
| A checked shard has left the map, and the bundle is restored. | A restore drops the bundle's `unaccounted` shards. | `aRestoredStateKnowsACheckedShardThatHasLeftTheMap` |
| An older bundle is restored, and a shard that was released later leaves the map. | Only the job's present shards are asked for a forgotten release. | `andAShardThatLeavesTheMapAfterTheRestore` |
| A checked source is half deleted, the map grows, and the state is copied. | In a restored ledger, any edit of the map may have moved rows. | `norDoesAGrownMapHideAPartialDeletionAfterARecovery` |
| A checked shard verifies in a restored state, which then makes a bundle. | A restore takes over no certificate. | `andItsBundleKnowsACheckedShardThatWasVerifiedAgain` |
| A shard grows, is checked and compacted, loses its rows, and is MISMATCH. | The ledger keeps no digest of a VERIFIED once an earlier one had other rows, so the compaction seems to outdate the certificate. | `norDoesACompactionOutdateTheCertificateOfAShardThatHadGrown` |

**Open.** All five tests are expected to fail.
