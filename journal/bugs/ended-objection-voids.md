# A verdict was voided when its released files could be read again

**Found by** the simulation, at seed 1673 of 2,000.

**How it showed.** A released shard was VERIFIED with the objection `file-unreadable`, since its source did not answer. Once it did, `verify` voided that verdict and gave it anew, though no file had changed. That breaks the third promise.

**Cause.** The review took a verdict with another code for another verdict, and the ledger had no way to change the code alone. Both came with this release.

**Fix.** `Confirm` carries the objection that stands now. The review voids only for other source files or rows, for a new objection, or for `released-terms-differ`, under which the shard shows as REFUSED.

**Cost.** One more field in ledger format 5.

**Test.** `ContradictedReleaseTest#aSoundReleaseGoesOnOnceItsSourceCanBeRead`.
