# A source that could not be read again confirmed its release

**Found by** the second tester of the deletion gate (a model).

**How it showed.** 0.5.0 had released a shard on a false pass. The store denied reads during the first `verify` after the upgrade, the shard became VERIFIED for good, and `release` printed the only true copy.

**Cause.** `ReleasedFiles` took a read that failed for a file that was being deleted, and reported no fault.

**Fix.** A failed read is an objection. It shuts the gate, lets audits pass, and has the shard judged again in each run.

**Cost.** A `verify` that runs during a deletion may need a second run before the rest is printed. Released files that went cold before they were read again are printed only once restored.

**Test.** Two tests of `ContradictedReleaseTest`.
