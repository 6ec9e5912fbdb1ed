# A deletion that landed late destroyed a release's manifest

**Found by** the tester of the cluster under faults (a model).

**How it showed.** A DELETE of `forget` timed out and was repeated. The first attempt landed after a new release had written the same page.

**Cause.** The removal took one answered attempt for the end of the deletion, and dropped the page's safety copy.

**Fix.** Evidence is deleted with a single attempt. After any failure the removal ends, and the copy stays for good.

**Cost.** Some unused evidence stays after a store's fault.

**Test.** `LateDeletionTest`.
