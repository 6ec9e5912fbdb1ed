# A count stood for a set of files

**Found by** two testers (models), as the remains of [one fix](absent-source-ends-doubt.md) and of [another](other-jobs-release-hides-late-file.md).

**How it showed.**

- 0.7.0 had released an export beside its staging folder. After the upgrade only one part of the source was mounted, and was read. Then only the other part was, with the staging folder. The gate passed.
- One job released a shard. A second job on the same files listed a late file, and then the source vanished. The second job's audit passed if the release had a `_SUCCESS`.
  It also passed without any marker if a released file had been deleted before the late one came, which is the usual order. Nobody had reported that.

**Cause.** Both rules asked whether one set of files lies within another, and compared two counts.

**Fix.**

- A release's reading holds a digest. If the listing was the release's own, every later part of it has been read. Otherwise the reading holds only for the same data files.
- A digest cannot settle the second case, since each job has its own key, and a listing in mid-deletion equals no release. So when a listing shows a changed source,
  a worker compares it with the last release that each other job has of that source, and the ledger notes the releases that it has outgrown. The count stays for listings from before
  the release was in the ledger, and now leaves out the markers on both sides.

**Wrong turns.** The reading first held the whole listing's digest. A later export's staging folder then changed it, and was held against a half-deleted release, which `FormerStoriesTest` caught.
Listers now report the markers' part of each digest. Keeping every listing's files as evidence was rejected, since that would write the source's names at each change.

**Cost.** One task for each changed source that another job has released. If an earlier version's release was half deleted at the upgrade, and more of it is deleted later, the next gate asks for a `verify`, which reads nothing anew.

**Tests.** `FormerStoriesTest.norOneWhosePartsWereThereInTurn`, and in `TwinAuditTest`, `norIfTheReleaseHadAsManyOtherFiles`, `norDoesAMarkerMakeUpForAFileThatWasListedBeforeIt` and `aLaterReleaseAccountsForTheLateFile`.
