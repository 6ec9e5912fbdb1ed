# No manifest is removed after a restore

**Found by** the tester of the operator's tools (a model).

**How it shows.** One job was restored. Another was then verified and forgotten, and its manifests stayed in the work store.

**Cause.** `EvidenceRemoval` gives up if any job is marked as restored, and that mark is never cleared.

**Open.** No fix has been tried.

**Test.** The story `manifests_stay_after_restore` in `tools/known_bugs`, which is expected to fail.
