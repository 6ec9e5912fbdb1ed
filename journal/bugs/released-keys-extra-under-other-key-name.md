# Released keys were `extra` under another name for the key

**Found by** the tester of the deletion gate (a model).

**How it showed.** A job on a byte-for-byte copy of the archive listed every released key, with no advice to keep it.

**Cause.** Copies were looked for only among jobs with a similar key.

**Fix.** `Guards` looks wherever the jobs have a column in common. An archive that the leader cannot list counts as moved, if this job could read it.

**Cost.** A MISMATCH reads the manifests of more jobs.

**Test.** `OnlyCopiesTest#releasedKeysAreNotExtraUnderAnotherKey`
