# Later rows that were deleted on a check are a MISMATCH

**Found by** a review of the known issues (a model).

**How it shows.** A released shard gains rows, passes `check`, and its source is deleted. The archive has every row, but `verify` and `audit` say MISMATCH. The reason says that it holds exactly the certified rows.

**Cause.** An archive is compared with the shard's last release, as the commands promise.

**Open.** A VERIFIED on a certificate's digest would be a second way to the gate. An audit alone cannot pass on it either: a digest that came through a restore is not known to include the released rows.
To export the shard again and release it ends the refusal.

**Test.** `CertifiedRowsTest#laterRowsThatWereDeletedOnACheckPass`, which is expected to fail.
