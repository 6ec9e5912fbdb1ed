# A source's store that was shut down stopped later gates for good

**Found by** a tester (a model), with two MinIO servers. No release had the search for replication.

**How it showed.** A first wave was released from one store, into an archive with the same prefix. That store was shut down, and the wave was taken out of the job file. Each gate of the next wave then exited with 3, also with `--waive`.

**Cause.** [A waiver](silent-source-counts-as-empty.md) answered only for a source that its job still named, and had last listed as empty. No listing can show that once the store is gone.

**Fix.** Any cleared source that does not answer is refused as `archive-expires`, until it answers or the operator waives it. That also works once its profile is deleted. A gate's own sources must still answer.

**Cost.** A `--waive` that is given for another reason during an outage waives that source too. The signed waiver names its obligations, and a store that answers again is asked again. [Such a source must now be named.](waiver-covers-another-kind-of-risk.md)

**Test.** `KeysAndReplicasTest.aSourceThatWasShutDownBeforeAnyListingShowedItEmptyCanBeWaivedToo`.
