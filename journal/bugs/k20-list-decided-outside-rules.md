# A list's completeness was decided outside `rules`

**Found** in a reading of the code (by a model).

**Cause.** `DrillDown` decided whether the joined rows explain the digests, where no mutation test reached it.

**Fix.** `rules.JoinRule` decides that, with the same outcomes. The chance that a list misses a key is unchanged.

**Test.** `JoinRuleTest`.
