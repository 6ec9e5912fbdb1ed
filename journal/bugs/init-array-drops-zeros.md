# `init` chose a lossy type for an array's text

**Found by** a trial as a new user would make it (a model).

**How it showed.** `{00501,02134}` became `list<decimal>`, and was VERIFIED against 501 and 2134.

**Cause.** `TextValues.style` gave every list the same style, and never looked at its elements.

**Fix.** The elements, at any depth, are held to the rule for scalars.

**Cost.** None.

**Test.** `ExactValuesTest.initKeepsTextUnlessTheArchivesTypeGivesItBack`.
