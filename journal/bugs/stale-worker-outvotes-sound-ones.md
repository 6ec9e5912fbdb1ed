# A worker on an older copy of a bucket outvoted the sound ones

**Found by** the tester who checked a record against the promises after the fixes (a model).

**How it showed.** One worker of three had the endpoint of an older copy. When the real archive lost its first file, both sound workers were set aside, and `release` printed the source.

**Cause.** The new comparison of views believed any node that saw a file, since a failed mount only hides files. An older copy shows files that are gone.

**Fix.** A worker's sight of a file outweighs a node that sees the same folder without it only if the leader sees it too, or it lies on a mount which that node lacks. Otherwise no worker is believed, and the job is refused with the cause. Views are compared by a few signs, so an older copy that differs only in other files still passes for the same.

**Cost.** One such worker stops the job until it is mended or stopped.

**Test.** `ViewRuleTest.aFileThatOthersMissInTheSameFolderIsBelievedOnlyWithAReason`.
