# A job that was restored alone closed a shared erasure

**Found by** a developer (a model), by reading.

**How it showed.** The erasure was shown as done, and could not be withdrawn, although another of its jobs had not been audited.

**Cause.** Closing asked only the jobs that kept a copy of it.

**Fix.** It now waits for every job that its signed record names, unless that job has been forgotten here. Repeating the erasure names the jobs anew.

**Cost.** If the other job's bundle is lost, the erasure has to be repeated, or withdrawn and accepted.

**Test.** `PartialRestoresTest.aSharedErasureWaitsForItsOtherJobOrItsRepeat`
