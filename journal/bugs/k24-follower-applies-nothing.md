# A follower that stored entries and applied none went unnoticed

**Found by** a reading of the source of Ratis (by a model).

**How it showed.** It was not seen in a run.

**Cause.** The lag detector looked at the end of the log.

**Fix.** It looks at the last applied entry. The reload would then have hung, as [the close](k26-close-hangs.md) waits for the same entries.

**Cost.** None.

**Test.** `ClosingTest.aFollowerThatStoresEntriesAndAppliesNoneReloads`.
