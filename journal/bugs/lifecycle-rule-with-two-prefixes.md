# A lifecycle rule with two prefixes was read by the wrong one

**Found by** a tester of plain files and stores (a model).

**How it showed.** A rule on SeaweedFS had `logs/` as its old prefix and `arc/` in its filter. The server went by the filter, and the gate by the other.

**Cause.** The first prefix counted.

**Fix.** Only what all of a rule's prefixes share narrows it.

**Cost.** None.

**Test.** `RetentionTest.aRuleCountsForTheFilesThatItsFilterCovers`.
