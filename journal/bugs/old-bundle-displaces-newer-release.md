# Restoring an older bundle made an older release the last

**Found by** the tester of the operator's tools (a model).

**How it showed.** The rest of a half-deleted source was then refused as new.

**Cause.** Among equal row counts, the release that was restored last came last.

**Fix.** The receipts' times break the tie, and the bundle's job is taken only if it brings a shard's last release.

**Cost.** None.

**Test.** `ReleaseOrderTest.equalRowsLinkTwoListsAndTheLaterReceiptComesLast`.
