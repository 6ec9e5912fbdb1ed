# A restart waits for an absent node whose mark was deleted

**Found by** the tester of the cluster under faults (a model).

**How it shows.** One node of three was down, the high-water marks were deleted, and the other two restarted. `status` got no answer in 45 s.

**Cause.** Only its owner writes a mark again, and admission needs the mark of every absent node.

**Open, in two orders.** If the nodes restart before they have noticed the deletion, [no cure is safe](../marks-that-cannot-mislead.md#the-silences-that-stay). Letting the running nodes' new marks stand in loses a reported entry in the model (`STAND_IN`).

If they restart later, their leader could have written a mark for the absent node. That was modelled and built, and is used [for a revoked node](revoked-node-blocks-restarts.md), which has no other cure. For a node that may come back it is not safe:

1. A returns, with a mark that is still incomplete. It may then vote in any term that it has seen, because an incomplete mark keeps everybody from being admitted by the marks. The leader's mark for it has removed that bar.
2. A elects B in a term more than four beyond every mark. B's vote for itself needs no mark.
3. B loses its disk, A goes away, and the marks admit B with a floor below that term. C can now elect B in the same term again, with other entries than A holds.

A cure would also have to cover a candidate's own vote, and keep such a mark from counting when its node is present. That changes every election, and needs terms in the model of a wipe. It was not built, since the wait costs no answer its truth, and ends when the node returns or is replaced.
The waiting nodes name the mark and that cure, and `status` printed both 8 s after the restart.

**Test.** `SilenceCauseTest`, and in `OpenSilencesTest` `aMajorityRestartsWithoutTheMarkOfAnAbsentNode` and `soDoesOneThatHasNoticedTheDeletion`, which are marked as known bugs.
