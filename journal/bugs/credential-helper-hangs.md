# A credential helper that never ended held up every request

**Found by** a reading of the S3 client for waits without a deadline (a model).

**How it showed.** It was not met in use. Each request, body and reply already had a deadline, but the wait for keys had none.

**Cause.** The SDK waits for a `credential_process` for ever, and the client held its lock meanwhile.

**Fix.** Each run of a helper has a minute. The program itself is not killed.

**Cost.** Each request of a profile with a helper starts a virtual thread.

**Test.** `aHelperThatNeverAnswersIsGivenUp` in `AmazonTest`.
