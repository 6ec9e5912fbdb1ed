# A release of an unfinished export by 0.7.0 still passes (open)

**Found by** a model, as a tester of recoveries and upgrades, with `released_source_escapes_new_listing_rules`.

**How it showed.** 0.7.0 released a source beside an empty staging folder. After the upgrade its gate passes again. The printed files' rows are all in the archive, but the export may be short.

**Cause.** A released source is held only against refusals that name its own batch, since a later export leaves the same folders while it runs.

**Fix.** None was tried. Nothing dates an empty folder, so a refusal would stop every old release beside a running export.

**Test.** `FormerStoriesTest.anUnfinishedExportThatItHasReleasedPassesNoFurtherGate` is expected to fail.
