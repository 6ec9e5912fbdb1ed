# A withdrawal dropped an erasure whose rows all belonged to a third

**Found by** the random operator, in sequences that a tester (a model) had built around withdrawals. The real 0.8.0 does the same.

**How it showed.** Three erasures were open, and the second selected all rows of the third. The third's rows were deleted, and the first was withdrawn before any audit. Once the second was withdrawn too,
the sound archive failed its audit, and a backup with the third's rows passed. No owed row could be lost by it.

**Cause.** A withdrawal makes no successor of a remainder whose parent has the same rows. The third erasure had changed no digest, but only its remainder said that those rows stay erased without the second.

**Fix.** A successor stays if it shares rows with an erasure on which its parent does not rest. That holds only for erasures with lists, so entries before format 12 keep their effect.

An earlier state has lost that remainder for good. So the upgrade outdates every record of a shard whose acts have this order, and its audit asks for `erase --gone --shards`.

**Cost.** The acts do not say whether the erasures overlapped, so some such shards need an acceptance without cause.

**Left.** The upgrade does not see the order if the acts have been shelved. [Every audit now reads them](shelved-acts-hide-withdrawal.md).

**Tests.** `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed` and `FormerErasuresTest.aShardFromWhichAWithdrawalHasDroppedAThirdErasureNeedsAnAcceptance`.
