# One failed sweep left selected values in the work store

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** A leader died during `erase`, and the work store refused requests for the first 20 seconds of the next. The values of that attempt outlived the erasure.

**Cause.** A leader swept staged selectors only once, since later it could not tell an earlier leader's from its own.

**Fix.** It notes the folders that were staged when it began, and keeps deleting those.

**Cost.** None.

**Test.** `AbandonedSelectorTest`.
