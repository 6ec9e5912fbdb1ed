# A gate could overtake the withdrawal of an erasure

**Found by** a tester (a model), before any release had lists. This was during the work on 0.9.0.

**What happened.** `withdraw` is refused once a top-up has built on the erasure. The leader tested that, and appended the act while a gate's entry could still be ahead of it in the log. Both were then recorded,
which left the state that the refusal is there to prevent, and for which the code had been deleted.

**Fix.** The entry carries the fence that the rule saw, as an erasure's own does. If that has moved, the leader decides again. `ErasedListTest` holds the entry back while a top-up is released.
