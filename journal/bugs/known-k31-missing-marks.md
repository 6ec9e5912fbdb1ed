# A restart waits for an absent node whose mark was deleted

**Found by** the tester of the cluster under faults (a model).

**How it shows.** One node of three was down, the high-water marks were deleted, and the other two restarted. `status` got no answer in 45 s.

**Cause.** Only its owner writes a mark again, and admission needs the mark of every absent node.

**Open.** Letting the running nodes' new marks stand in for it loses a reported entry in the model (`STAND_IN`), and [no cure is safe](../marks-that-cannot-mislead.md#the-silences-that-stay) if the nodes restart before they have noticed the deletion. For a later restart that page sketches one, which was not built. The waiting nodes name the mark and the cure.

**Test.** `SilenceCauseTest`, and `OpenSilencesTest.aMajorityRestartsWithoutTheMarkOfAnAbsentNode`, which is marked as a known bug.
