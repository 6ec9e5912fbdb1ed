# A cluster refused to release many shards of a wide table

**Found by** a model that tested 0.7.0 through its commands.

**How it showed.** `release --shards` for 500 shards of 993 columns exceeded the 64 MiB of a request.

**Cause.** The client sent all certificates at once, and each repeats the job's columns.

**Fix.** The client sends at most 48 MiB of certificates in a request. Sending their hashes would be smaller, but the gate could then not say why it refuses one.

**Cost.** Each further request lists the stores again, and records its own waiver.

**Test.** `ConnectionTest.certificatesGoInAsFewRequestsAsHoldThem`.
