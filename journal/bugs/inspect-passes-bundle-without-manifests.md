# `inspect-evidence` passed a bundle that had lost all its manifests

**Found by** the tester of the operator's tools (a model).

**How it showed.** A bundle was unpacked, and packed again without `manifest/`. `inspect-evidence` exited with 0, and `audit --bundle` could not use it.

**Cause.** The command skipped the manifests if their folder was absent. That suits the output of `release --out`, but not a bundle.

**Fix.** A folder with sealed digests must have its manifests. An audit needs only the digests, and goes on without them.

**Cost.** None.

**Test.** `AuditCommandTest.aBundleWithoutItsManifestsFailsItsInspectionButStillAudits`.
