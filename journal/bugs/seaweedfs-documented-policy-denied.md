# The documented policy did not let SeaweedFS list

**Found by** following up a tester's lead (a model).

**How it showed.** On SeaweedFS 4.18, with `s3:ListBucket` on the bucket alone, `verify` was refused with a 403. With it on `BUCKET/*` alone, `verify` passed, and `release` refused
because the bucket's top could not be listed. Neither gave a wrong answer.

**Cause.** That server checks a listing against the resource `BUCKET/PREFIX`, and against `BUCKET` only if the prefix is empty.

**Fix.** The manual now says to grant both. With both, `verify` and `release` passed, on a bucket with versions and on one without.

**Cost.** None.

**Test.** None, since only the manual changed.
