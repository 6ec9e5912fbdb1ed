# A selector stayed after one failed deletion

**Found by** a developer (a model), while fixing [its sibling](interrupted-erase-keeps-values.md).

**How it showed.** If the work store refused the deletion of an erasure's values, they stayed until the leader changed.

**Cause.** Only a new leader swept what was left.

**Fix.** The leader tries again every 10 seconds.

**Cost.** None.

**Test.** `RepeatedActTest.aSelectorThatCannotBeDeletedAtOnceGoesLater`.
