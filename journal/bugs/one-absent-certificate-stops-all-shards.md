# One absent certificate stopped the check of all shards

**Found by** the tester of the deletion gate (a model).

**How it showed.** `release DIR --shards 0-1` exited 2 and checked nothing if shard 1 had got no certificate.

**Cause.** All certificates were read before the request.

**Fix.** A shard whose certificate the folder lacks presents an empty one, and fails alone.

**Cost.** None.

**Test.** `ExitStatusTest.aShardWithoutACertificateFailsAlone`.
