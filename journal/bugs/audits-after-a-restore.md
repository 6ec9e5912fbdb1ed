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

**Fix.** The cure of the third case went with [the rule that it extended](half-deleted-check-hides-loss.md), so that case is open. A restored ledger's bundle treats each unreleased shard that has verified since as certified,
and names it if its last verdict is another. A MISMATCH outdates no certificate that has more rows than the archive.

**Cost.** A restored state's bundle exits with 3 once such a shard has rightly gained rows.
A shard that was corrected to fewer rows fails a bundle while it is MISMATCH (`aShardThatWasCorrectedToFewerRowsFailsNoBundleWhileItIsMismatch`, expected to fail).

**Open.** The first two tests are expected to fail, and no cure was tried in code. The first needs a place in the ledger for the bundle's refusals, and so a new format. For the second, asking every shard that the job
ever had would refuse for good, since a shard that has left the job cannot be verified. The last case stays open if as many new rows come to both sides (`evenIfAsManyNewRowsHaveComeToBothSides`),
since the ledger would have to keep the last VERIFIED's digest.
