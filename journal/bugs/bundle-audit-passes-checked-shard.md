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

**Wrong turns.** The tester of this fix (a model) found three. After a MISMATCH the bundle fell back to a certificate that a later VERIFIED had outdated. It took the ledger's last permit for the
latest, though a source that is certified again keeps its place. And it left out a shard that 0.5.0 had checked.

**Cost.** Such an export has format 4, which earlier builds refuse. If the shard rightly gains rows later, the old bundle exits with 3 unless `--shards` names its releases.

**What cannot be closed.** A bundle is the same file whether or not a check follows it, and its audit reads nothing else but the archive. To refuse every shard that it does not know
would fail each bundle between two waves.

**Open.** A restored state takes over neither these digests nor the refusals that an edit has caused, so keep the older bundle. That needs a new ledger format, and was not tried. Naming every unverified shard
in a restored state's bundles would fail each of them between two waves.

**Test.** `AuditCommandTest#aBundleHoldsTheArchiveAgainstAShardThatWasOnlyChecked` and `CertifiedRowsTest#aBundleFollowsACertifiedShardToItsLastVerdict`.
In `CertifiedRowsTest`, `norDoesABundleFromBeforeTheCheck`, `soDoesTheBundleOfARestoredState` and `andARestoredStateKnowsAFormerRange` are expected to fail.
