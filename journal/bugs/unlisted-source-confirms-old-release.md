# A source that was not listed confirmed its release

**Found by** the second tester of the operator's tools (a model).

**How it showed.** 0.5.0 had released a shard on a false pass, and the first `verify` after the upgrade refused it. After one `audit` that could not list the source, or one `verify` while it was not mounted, the shard was a plain VERIFIED, and `release` printed the only true copy.

**Cause.** `ReleasedFiles` doubted only files that were listed. Released files that came back were no arrivals, so nothing had them read.

**Fix.** A verdict that is made without a listing of files that were last seen to be there has an objection. And a listing with more released files than the one before voids the shard.

**Wrong turns.** Scanning the listed files at the gate would be exact, but cannot compare digests, and fails after a wipe of the work store in mid-deletion.

**Cost.** A released shard whose source is unmounted and mounted again needs a `verify`. The rule goes by the count of files, so it misses files that come back while as many others go between two listings.

**Test.** Two tests of `ContradictedReleaseTest`, and `InvalidationRuleTest.releasedFilesMayNotComeBackUnseen`.
