# A verdict was recorded although its second listing refused the shard

**Found by** the tester of the core (a model).

**How it showed.** A `_temporary` or `_delta_log` folder appeared during the scans, and the shards were VERIFIED.

**Cause.** Such markers lie outside every digest, and the round ignored the second listing's own result.

**Fix.** The round drops each decision that the second listing newly refuses, and the next round records the refusal.

**Cost.** None.

**Test.** `SecondListingTest`.
