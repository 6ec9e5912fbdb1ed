# A wiped work store blocks the bundle of a job with a map

**Found by** the second tester of the ledger (a model).

**How it showed.** `bundle` exited with 2 until a `verify` had run.

**Cause.** Not traced. The export seems to read the map from the work store.

**Fix.** Open. Take the map from the job file.

**Cost.** None.

**Test.** `scripts/known-bugs wiped_map_blocks_bundle`, expected to fail.
