# Rot that an S3 work store detected hung `verify`

**Found by** the tester of the stores (a model).

**How it showed.** MinIO answered 503 for the object, for ever.

**Cause.** Only an absent, short or wrong object counted as lost.

**Fix.** A work object is lost if it fails twice while the store answers a probe in its folder. That holds for manifests too.

**Cost.** Each such object first takes two series of retries. The find's run took 90 s.

**Test.** `UnreadableWorkTest`.
