# A release of an unfinished export by 0.7.0 still passed

**Found by** a model, as a tester of recoveries and upgrades, with `released_source_escapes_new_listing_rules`.

**How it showed.** 0.7.0 released a source beside an empty staging folder. After the upgrade its gate passed again. The printed files' rows are all in the archive, but the export may be short.

**Cause.** A released source was held only against refusals that name its own batch, since a later export leaves the same folders while it runs.

**Fix.** Nothing dates an empty folder, so it cannot contradict the release, but it does leave a doubt. The shard stays VERIFIED under an objection that shuts the gate, even if the source is half deleted. Once today's reader has seen the source without any such trace, later ones count as a later export's.
A batch that holds only [other shards' files](other-shards-batch-refuses-release.md) is still no objection, and no longer hides another refusal.

**Cost.** After an upgrade, an old release does not pass the gate again until a running export beside it has finished. Audits go on.

**Test.** `FormerStoriesTest.anUnfinishedExportThatItHasReleasedPassesNoFurtherGate`, which also runs the way out.
