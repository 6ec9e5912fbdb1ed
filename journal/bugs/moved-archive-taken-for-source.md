# A moved archive was taken for its source

**Found by** models, as testers: after a wipe, and with bundles of 0.6.0 and 0.7.0. The second is a regression from [an earlier fix](changed-renamed-source-passes-audit.md).

**How it showed.** A shard had only been checked, and the archive was moved with `mv`. The audit refused it as `released-file-in-archive`.

**Cause.** Those bundles lack the source manifest of a check. Any old file whose name fitted one of the source's pages was then taken for a source file.

**Fix.** [Files are now known as the archive's](same-name-hides-renamed-source.md), by the archive's manifest, which those bundles have, or by the ledger's chunks.

**Test.** `RenamedSourceTest.aBundleWithoutTheManifestOfACheckKnowsItsArchive` and `aRenamedArchiveOfACheckedShardPasses`. Bundles that 0.6.0 and 0.7.0 had really written were refused before the fix, and pass after it.
