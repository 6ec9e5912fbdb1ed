# A rollback that takes the witness along hides a forgotten release

**Found by** a review of the fix of [an unnoticed rollback](known-k2-rollback.md) (a model).

**How it shows.** A state and the user's state directory go back together, to a time before a shard's source was first listed. That shard had been
released and deleted since. Its archive rows are then lost, and `audit` exits with 0.

**Cause.** Nothing that is left records the release, so the shard looks like one whose source is still to come.

**Open.** Only a witness on another machine could show it, and none has been tried.

**Test.** The story `rollback_with_witness_forgets_release` in `tools/known_bugs`, which is expected to fail.
