# After a wipe, an audit passed a renamed source that had also changed

**Found by** a developer (a model), by reading.

**How it showed.** A released source folder was renamed, gained a file, and was given as the archive.

**Cause.** [Without a manifest](audit-passes-renamed-source-after-wipe.md), only whole pages were recognised.

**Fix.** The oldest file of each folder is held against the release's fingerprints, under each path that it can have had. If a folder has any released file left, its oldest was in the manifest too. Trying every file would cost files times shards hashes. A check has no fingerprints, so there a file counts if its name fits a page and it is older than the verdict.

**Cost.** After a wipe, a renamed archive of a shard that was only checked, whose source is gone, is refused if its names fit the source's. Restoring a bundle ends that.

**A gap.** A model, as a tester, showed that cost with `moved_archive_taken_for_source`, and got past the fix with `renamed_source_passes_by_top_up`: any file in the source's place ended the search. Now only a page's own first or last path does.

This fix has since been [replaced](same-name-hides-renamed-source.md).

**Test.** `RenamedSourceTest`
