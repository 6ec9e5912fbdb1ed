# A verdict was recorded although its second listing was dropped

**Found by** a tester who followed up the leads (a model).

**How it showed.** After an edit and its undoing, VERIFIED was recorded with a late source file.

**Cause.** The ledger dropped the listing in silence, and the job's revision came back.

**Fix.** Under [format 4](../ledger-format-4.md) revisions only rise, and a dropped listing cancels all that waits for it. A failed listing of the timer, which was also discarded, now shows in the status.

**Cost.** None.

**Test.** `FencedEntriesTest`, `TimerListingTest`.
