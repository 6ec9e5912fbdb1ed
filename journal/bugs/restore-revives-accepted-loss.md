# A restore brought back remainders that later acts had removed

**Found by** a tester of 0.7.0 (a model).

**How it showed.** A loss was accepted, mended and accepted again. A state from in between got the latest bundle, and then passed the next loss of those rows. Likewise, after an older and then the latest bundle, erased rows could come back unnoticed.

**Cause.** Heirs were united by id. The newer side had pruned the remainder together with the link that superseded it, so it returned as a valid sibling.

**Fix.** A shard takes its heirs from the side that knows all of its acts. See [joining histories](../joining-histories.md).

**Cost.** If each side has an act of its own in one shard, that shard needs `erase --gone`.

**Test.** `RestoredActsTest.aLossThatWasMendedIsNotAcceptedAgain` and `anOlderBundleBesideTheLatestLetsNoErasedRowBack`, and `RandomRestoresTest`.
