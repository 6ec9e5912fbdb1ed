# A release of an unfinished export by 0.7.0 still passed

**Found by** a model, as a tester of recoveries and upgrades, with `released_source_escapes_new_listing_rules`.

**How it showed.** 0.7.0 released a source beside an empty staging folder. After the upgrade its gate passed again. The printed files' rows are all in the archive, but the export may be short.

**Cause.** A released source was held only against refusals that name its own batch, since a later export leaves the same folders while it runs.

**Fix.** Nothing dates an empty folder, so it cannot contradict the release, but it does leave a doubt. The shard stays VERIFIED under an objection that shuts the gate. Once today's reader has seen the source without any such trace, later ones count as a later export's.
A batch that holds only [other shards' files](other-shards-batch-refuses-release.md) is still no objection, and no longer hides another refusal.

**A regression.** At first every such trace counted for a half-deleted source too. A model, as a tester, showed with `interrupted_deletion_looks_unfinished` that a deletion which has taken one `_SUCCESS` then stops a sound release.
Once a file is gone, only a staging folder counts, since no deletion leaves one. So an empty batch that 0.7.0 overlooked is not seen in a half-deleted source, and neither is a staging folder while the listing names a batch without its marker.

**Cost.** After an upgrade or a restore, an old release does not pass the gate again until a running export beside it has finished. Audits go on. So does any release after a `verify` that has refused its shard.

**A gap** is [still open](absent-source-ends-doubt.md).

**Test.** `FormerStoriesTest.anUnfinishedExportThatItHasReleasedPassesNoFurtherGate`, which also runs the way out, and `ReleasedBatchTest.aMarkerThatTheDeletionHasTakenStopsNoRestoredRelease`.
