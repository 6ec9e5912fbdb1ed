# A wipe of the work store in mid-deletion loses the release's manifest

**Found by** the tester of the operator's tools (a model).

**How it shows.** A shard was released, one of its two files deleted, and the work store wiped. After `verify`, `release` refused with `manifest-lost`. Copying `manifest/` from a bundle cures it.

**Cause.** A release's pages lie only in the work store, and are rebuilt only if every file is left.

**Open.** No fix has been tried.

**Test.** The story `wipe_mid_deletion` in `tools/known_bugs`, which is expected to fail.
