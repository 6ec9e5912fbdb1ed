# A bad sector in scratch hung `verify`

**Found by** the tester of the comparison (a model).

**How it showed.** The same read was tried without end.

**Cause.** Only an absent, short or wrong object counted as lost.

**Fix.** A work object is lost if it fails twice while the store answers a probe in its folder. That holds for manifests too.

**Cost.** None.

**Test.** `UnreadableWorkTest`.
