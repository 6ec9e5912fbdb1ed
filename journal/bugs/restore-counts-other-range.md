# A restore took a certificate for another range for a later wave

**Found by** the tester of the operator's tools (a model).

**How it showed.** A new state fetched a certificate for the next range under the same job name, and then restored the bundle. The whole archive was `unaccounted` for good.

**Cause.** The restore compared the two counts of rows, whatever their ranges.

**Fix.** That mark is passed over when it is read, unless the release's range includes the certificate's. The entry replays as before.

**Cost.** If that certificate was for another export, which may be gone, an audit of all shards still [names the shard](edit-hides-certified-rows.md).

**Test.** `CertifiedRowsTest#aCertificateForAnotherRangeOfTheSameFilesIsNoLaterWave`
