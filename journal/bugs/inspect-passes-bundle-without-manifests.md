# `inspect-evidence` passes a bundle that has lost all its manifests

**Found by** the tester of the operator's tools (a model).

**How it shows.** A bundle was unpacked, and packed again without `manifest/`. `inspect-evidence` exited with 0, and `audit --bundle` could not use it.

**Cause.** The command skips the manifests if their folder is absent. That suits the output of `release --out`, but not a bundle.

**Open.** No fix has been tried.

**Test.** The story `inspect_passes_bundle_without_manifests` in `tools/known_bugs`, which is expected to fail.
