# An edit of the job took certified rows out of every audit

**Found by** a review of the known issues (a model).

**How it showed.** One range was deleted on a `check`. The job was given the next range and its export, and was released. The archive lost the first range, and `audit` exited with 0. The same happened
with a column that was no longer compared, and with a value that the map gave to a shard whose source lacked it.

**Cause.** Any later VERIFIED of the shard took the certificate's place, although it said nothing of those rows.

**Fix.** `PermitCoverage` holds each certificate's terms against the job, unless its source is in place, or a later verdict had all its files or the same rows. A lost part of the range or a lost column
makes the shard `unaccounted` in an audit of all shards, and in a bundle. Rows that have moved count once each receiving shard is VERIFIED under a rule that gives it them, which is as weak as [any later export](certificate-gives-way.md). A change of the key alone
hides no row.

**Wrong turns.** The first fix asked for the very same files, so one late file revived an unused certificate for good, as the tester of this fix (a model) found. The manifests are now compared.

**Cost.** A certificate that was never used counts too, so after a narrower range with a new export only `--shards` passes. Once a value has moved, an audit and a bundle read the earlier maps.
If those or the manifests are lost, the worst is assumed.

**Open.** That rule for moved values does not catch a loss from before the move, if the receiving shard then verifies on its former files. The ledger keeps no count of rows for a value, so this looks like
a value without rows. It also knows only a shard's last verdict, so a later MISMATCH of the receiving shard brings the refusal back until that verifies.
`aValueThatMovesAfterItsRowsAreLostHidesNothing` and `aRowThatIsStillToBeArchivedDoesNotUndoAMove` are expected to fail.

**Test.** `CertifiedRowsTest#theNextRangeDoesNotStandForTheCertifiedOne` and the cases after it, and `PermitCoverageTest`. `andAnExportThatWasMadeAgainForANarrowerRange` shows the cost, and is expected to fail.
