# Workers kept writing to a work store that had been moved

**Found by** the tester of the cluster under faults (a model).

**How it showed.** The control nodes restarted with another `--work`. The workers ran on, and wrote manifests to the old folder. A release was recorded, printed nothing, and was in no bundle whole.

**Cause.** A worker kept each job's context, with the work store's folder, for as long as the job's revision stayed.

**Fix.** Each reply that assigns tasks names the leader's work store, and the worker drops the contexts of any other. Workers that all lack the work store's mount were not tried.

**Cost.** A folder's name in each such reply.

**Test.** `MovedWorkStoreTest`.
