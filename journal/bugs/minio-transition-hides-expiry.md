# On MinIO a move to a cold tier hid the expiry after it

**Found by** the tester of the stores (a model).

**How it showed.** With a transition after 30 days and an expiry after 90, `release` passed.

**Cause.** MinIO announces only an object's next event.

**Fix.** The date comes from the lifecycle rules. Without them, a file with `x-minio-transition` or a restored copy is refused, with
the right to grant.

**Test.** `anEarlierEventOnMinioHidesNoExpiry` in `RetentionTest`.
