# A bundle did not say that it lacked a forgotten job's manifest

**Found by** the tester of the upgrade (a model).

**How it showed.** `bundle` gave no warning after a wipe, and the restored gate then refused for that manifest.

**Cause.** The forgotten jobs' covers were added to the bundle, but not to its search for lost evidence.

**Fix.** The warning names those jobs.

**Cost.** None.

**Test.** `EndedJobsInBundlesTest.aBundleSaysIfItLacksTheirManifest`
