# A refusal advised deleting from an earlier list

**Found by** a later tester of the operator's tools (a model).

**How it showed.** A false release of 0.5.0 was half deleted, the work store was wiped, and the source denied reads. `verify` exited with 0 under an objection, and `manifest-lost` advised finishing the deletion from the old list.

**Cause.** That advice took the exit status of `verify` for a pass of the gate.

**Fix.** The advice is gone, and the refusal says to delete nothing from an earlier list. [`release` can now print the rest itself](known-k16-wipe-mid-deletion.md).

**Cost.** None.

**Test.** `WipedInMidDeletionTest.andNoRefusalAdvisesAnEarlierList`
