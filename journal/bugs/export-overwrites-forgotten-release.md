# An export overwrote the only record of a forgotten release

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a restore, `manifest --out` replaced the later release's documents by the earlier one's.

**Cause.** It assumed that the ledger could give them again.

**Fix.** A receipt that is not written again is kept as `shard-N.kept-HASH`, with its certificate and its signer's key. `certificate --out` and
`release --out` keep the documents likewise, so no receipt lies beside another's certificate.

**Cost.** None.

**Test.** `BackupTest.anExportKeepsTheDocumentsOfAReleaseThatTheStateHasLost` and `aNewCertificateIsNotSavedBesideAnOlderOnesReceipt`.
