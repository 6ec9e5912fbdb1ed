# A forgotten job's covers were in no bundle

**Found by** a tester of 0.7.0 (a model).

**How it showed.** After a restore, files that a retired and forgotten job had released counted as another job's archive.

**Cause.** Only a kept job has a bundle.

**Fix.** Every bundle now carries the forgotten jobs' obligations under its signature, with the manifests of their sources. A restore adds those that the ledger does not know.

**Cost.** Each bundle grows by those manifests, and shows their file names.

**Test.** `EndedJobsInBundlesTest.theFilesOfAForgottenJobAreNoArchiveAfterARestore`
