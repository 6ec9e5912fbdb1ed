# A renamed column escaped the rule for chained jobs

**Found by** the tester of the deletion gate (a model).

**How it showed.** A compaction renamed a column. A second job left the new name uncompared, and released the only copy.

**Cause.** The rule knew only the names that the files had at the release.

**Fix.** `ChainRule` knows both names. A column that is not compared may also be any that the job leaves out, unless the earlier job left that one out too.

**Cost.** None.

**Test.** `ChainRuleTest#aColumnIsKnownByItsNameInTheFilesThenAndNow`, `#oneThatIsNotComparedMayHaveBeenRenamedToAnyThatIsLeftOut`
