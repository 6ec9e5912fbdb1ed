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

**Wrong turns.** The tester of this fix (a model) found four. After a MISMATCH the bundle fell back to a certificate that a later VERIFIED had outdated, and the cure then took a mere compaction for such a verdict. It took the ledger's last permit for the
latest, though a source that is certified again keeps its place. And it left out a shard that 0.5.0 had checked.

**Cost.** Such an export has format 4, which earlier builds refuse. If the shard rightly gains rows later, the old bundle exits with 3 unless `--shards` names its releases.

**What cannot be closed.** A bundle is the same file whether or not a check follows it, and its audit reads nothing else but the archive. To refuse every shard that it does not know
would fail each bundle between two waves.

A restored state does not take these digests over, so its own bundles name each shard that has neither a release nor a VERIFIED since, as its audits do.

**Open.** A restored state also forgets that an edit has hidden a released shard's certified rows, so keep the older bundle. The only field of ledger format 5 that could carry this is the digest of later rows.
That stops `verify` and the gate for good, where the first state refused only an audit of all shards, so it was not used. A new format would do, and was not tried. A verdict of 0.3.0 states no columns,
and so stands in for nothing. After an edit that changes how rows are hashed, a bundle names a certified shard until that is verified again.

**Test.** `AuditCommandTest#aBundleHoldsTheArchiveAgainstAShardThatWasOnlyChecked` and `CertifiedRowsTest#aBundleFollowsACertifiedShardToItsLastVerdict`.
In `CertifiedRowsTest`, `norDoesABundleFromBeforeTheCheck`, `norDoesAnotherOrderOfColumnsFailABundle` and `andARestoredStateKnowsAFormerRange` are expected to fail.
