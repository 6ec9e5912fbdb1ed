# A `verify --release` that failed kept an earlier list of files to delete

**Found by** a model, as a tester of recoveries and upgrades, with `small_output_faults`.

**How it showed.** With a wrong job file, the command failed, and its `--out` folder still had the last wave's lists.

**Cause.** It loaded the job before it removed them.

**Fix.** It removes them first, as `release` does.

**Test.** `ReleaseCommandTest.verifyReleasesTheChosenShardsThatPass`
