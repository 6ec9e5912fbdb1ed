# A restore took a check from before the release for a later wave

**Found by** the tester of the late fixes (a model).

**How it showed.** A certificate had 6 rows when the state was backed up. One row was then deleted on both sides, and 5 were released. After the backup and the bundle were restored, a whole archive was `unaccounted` for good.

**Cause.** The fix of [the checks before a restore](restore-after-check-passes-loss.md) compared only counts.

**Fix.** A permit whose verdict is older than the release no longer counts. Generations cannot tell, since a restored backup uses its numbers again.

**Cost.** It trusts the two states' clocks. That now holds only [for a backup of the releasing state](restore-drops-check-after-release.md).

**Test.** `ReleaseOrderTest#onlyACheckThatIsNotOlderThanARestoredReleaseShowsALaterWave`.
