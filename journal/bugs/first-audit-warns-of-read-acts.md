# The first audit warned of shelved acts that it had just read

**Found by** a developer (a model), in the output of a test.

**How it showed.** It said that the older erasures had not been found.

**Cause.** It took its doubts from the custody as it was before the reading.

**Fix.** That doubt is left out once all volumes are read.

**Cost.** None.

**Test.** `FormerStoriesTest.theFirstAuditDoubtsNoShelvedActThatItHasRead`
