# A bundle knew nothing of a shard that was only checked

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** One shard was released, and another was deleted on a `check`. A bundle was made, the archive lost rows of the second shard, and `audit --bundle` exited with 0.

**Cause.** A bundle carried only released shards.

**Fix.** It also carries the last VERIFIED of each shard that was certified and has no release. In the state that `audit --bundle` throws away afterwards, that stands in for an unsigned
release, so the same read compares it. The shard is left out of the result if the archive has exactly those rows, and is `unaccounted` otherwise. No lasting state gets a stand-in.

| Option that lost | Why |
|---|---|
| Naming every such shard | Whoever fetches all certificates, and releases in waves, would fail the audit of each bundle but the last. |
| Restoring the permits | It needs a new ledger format, and the gate would take their manifests for lost. |

**Cost.** Such an export has format 4, which earlier builds refuse. If the shard rightly gains rows later, the old bundle exits with 3 unless `--shards` names its releases.

**What cannot be closed.** A bundle is the same file whether or not a check follows it, and its audit reads nothing else but the archive. To refuse every shard that it does not know
would fail each bundle between two waves. A restored state does not take these digests over, so keep the older bundle.

**Test.** `AuditCommandTest#aBundleHoldsTheArchiveAgainstAShardThatWasOnlyChecked` and `CertifiedRowsTest#aBundleFollowsACertifiedShardToItsLastVerdict`.
`CertifiedRowsTest#norDoesABundleFromBeforeTheCheck` is expected to fail.
