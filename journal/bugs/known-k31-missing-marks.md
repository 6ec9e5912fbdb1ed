# A restart waits for an absent node whose mark was deleted

**Found by** the tester of the cluster under faults (a model).

**How it shows.** One node of three was down, the high-water marks were deleted, and the other two restarted. `status` got no answer in 45 s.

**Cause.** Only its owner writes a mark again, and admission needs the mark of every absent node.

**Open.** A stand-in for the mark was [considered and not built](../marks-that-cannot-mislead.md). The waiting nodes name the mark and the cure.

**Test.** `OpenSilencesTest.aMajorityRestartsWithoutTheMarkOfAnAbsentNode`, which is marked as a known bug.
