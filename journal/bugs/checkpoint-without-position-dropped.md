# A checkpoint without a position was dropped as damaged

**Found by** a tester (a model), on a state that an earlier build of format 12 had written. No version had the bug.

**How it showed.** The first command of the new build called the account's checkpoint damaged, and deleted it. A rollback across that upgrade would have passed.

**Cause.** The position was a required field, and it and `forgotten` had changed what the HMAC covers.

**Fix.** Both are optional, and an absent one is no part of the HMAC.

**Test.** `LineageTest.aCheckpointWithoutAPositionStillCounts`.
