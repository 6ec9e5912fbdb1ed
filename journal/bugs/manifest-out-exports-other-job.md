# `manifest --out` exported another job file's certificates

**Found by** a tester who followed up the leads (a model).

**How it showed.** For a job file that was never verified, it saved the certificates of the earlier one.

**Cause.** Certificates were fetched by the job's name, whatever the status said for this file.

**Fix.** A standing certificate is exported only for a shard that this file shows as VERIFIED, and only if it has that reply's
manifest.

**Cost.** None.

**Test.** `OneMomentTest.evidenceIsOfTheVerdictThatTheJobFileWasShown`.
