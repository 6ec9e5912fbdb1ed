# A check waited for good for a work store that gave errors

**Found by** a model, from reading the code beside K23.

**How it showed.** While every read in `evidence/` failed with an I/O error, `release` never answered, and named no cause. A full disk on every worker did the same.

**Cause.** A check gave up only if a store was down, or no worker was connected. Other stalled tasks were tried again for ever, which suits only a run.

**Fix.** A check also gives up, with the cause, once its job's tasks have stalled for 20 s with none ending. It then records nothing.

**Cost.** None.

**Test.** `GateFaultsTest.norAWorkStoreThatOnlyGivesErrors`.
