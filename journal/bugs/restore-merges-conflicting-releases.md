# `restore` merged releases that contradict each other

**Found by** the tester of the operator's tools (a model).

**How it showed.** `audit` then passed although none of one release's rows was in the archive.

**Cause.** Releases were sorted by their row counts, as if the larger always held the smaller. That is proved only within one history.

**Fix.** `ReleaseOrder` joins two lists only if one has a release with the digest of the other's last. Otherwise `restore` refuses. Keeping both as
obligations cannot work, since a digest cannot show that it is part of a larger one. A release of 0.3.0 stands for the smaller ones before it in its
deployment, which its bundle left out.

**Cost.** A refused bundle gives none of its releases, and stays the means to audit them. Two forks of one 0.3.0 deployment are still taken for one
history.

**Test.** `ReleaseOrderTest` and `FencedEntriesTest.aBundleThatContradictsAReleaseChangesNothingButIsRemembered`.
