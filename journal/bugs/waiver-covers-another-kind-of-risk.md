# A waiver for one risk also answered the others

**Found by** a review (a model) of the cost that [an earlier fix](shut-down-source-stops-gates.md) had accepted.

**How it showed.** `check --waive "another table"` passed while a cleared source's store was down, although nobody had been told of that. A waiver for a stolen key let the last copy of lost rows go.

**Cause.** Each step asked only whether the request had a reason. A recorded waiver named obligations, but not the risk for which it named them.

**Fix.** [Risks have names](../named-risks.md), which `--risk` takes and the act records. A reason alone answers only one kind, and never a silent source.

**Cost.** A gate with two kinds of risk needs `--risk` for each.

**Test.** `WaiverScopeTest`, `StolenKeyTest.aWaiverForTheTheftCoversNoLoss` and `KeysAndReplicasTest.aSourceThatWasShutDownBeforeAnyListingShowedItEmptyCanBeWaivedToo`.
