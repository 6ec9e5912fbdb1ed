# A write that may be sent only once was repeated after a 503

**Found by** a tester (a model), in the change that waits out `ServiceUnavailable`. No version had the bug. This was during the work on 0.9.0.

**How it showed.** A mock answered the first PUT of `writeOnce` with 503 `ServiceUnavailable`. The client sent it again, and returned. Its callers rely on no request being
under way after that: a control node's mark, a worker's finding, and the deletion of evidence. A first request that landed late could have undone a later write.

**Cause.** `SlowDown` says that a request was turned away, so the client repeats it below the layer that counts attempts. The new wait was put in the same place, although a
proxy also gives `ServiceUnavailable` for a request that its server is still working on.

**Fix.** A single write or deletion fails on that answer, as it did in 0.8.0. All other requests still wait.

**Test.** `AmazonTest.norAfterServiceUnavailable`.
