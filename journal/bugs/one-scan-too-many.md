# A fault run counted one scan too many

**Found by** `FaultRunTest`, in a CI run beside four testers, at a load of 114.

**How it showed.** A `verify` had two more scans, where the checker allowed one. No verdict was wrong.

**Cause.** The record shows that one of a released shard's two source files was deleted just before a late archive file had the shard judged again. The file that was left then has a chunk of its own, whose scan inherits it. That run read one file, the late one. The checker allowed a scan for each change of a file, but did not count deletions of released files as changes. Those scans are new since released files are held against their release.

**Fix.** The checker's rule was wrong, and is replaced. A deletion that leaves some of a shard's files allows one scan, once, and only in a run for which something else has changed. The failed record passes, and all 58 planted bugs are caught in it.

**Wrong turns.** The change of leader a few seconds before was blamed at first, and had no part in it.

**Cost.** None.

**Test.** `ContradictedReleaseTest.aFileThatIsLeftIsNotReadAgainForANewVerdict` shows that the scan reads nothing.
