# A fault run counted one scan too many

**Found by** `FaultRunTest`, in a CI run beside four testers, at a load of 114.

**How it showed.** A `verify` had two more scans, where the checker allowed one. No verdict was wrong.

**Cause.** The record shows that one of a released shard's three source files was deleted just before a late archive file had the shard judged again. The files that were left then make another chunk, whose scan inherits them. Between the two statuses around those scans, `filesRead` rose by one, the late file. The checker allowed a scan for each change of a file, but did not count deletions of released files as changes. Those scans are new since released files are held against their release.

**Fix.** The checker's rule was wrong, and is replaced. A deletion that leaves some of a shard's files allows one scan, once, and only in a run for which something else has changed. The failed record passes, and all 58 planted bugs are caught in it. A second reader (a model) accepted the change. It noted that an unused allowance never expires, so one needless scan can pass after each partial deletion.

**Wrong turns.** The change of leader a few seconds before was blamed at first, and had no part in it.

**Cost.** None.

**Test.** `ContradictedReleaseTest.aFileThatIsLeftIsNotReadAgainForANewVerdict` shows that the scan reads nothing.
