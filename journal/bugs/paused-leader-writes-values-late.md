# A paused leader wrote selected values after they had been swept

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** A leader was paused just before it wrote a selector. Its successor swept the empty folder, and the ledger forgot it. The old leader woke and finished the write, so the values stayed for good.

**Cause.** A sweep was taken as final, although the work store cannot fence a former leader's write.

**Fix.** On a cluster, the ledger keeps a folder that an earlier leader staged until one leader has swept it for a day. A longer pause can still leave the values.

Two other ways were rejected. A former leader that deletes its own write can die first, and cannot know whether the erasure has opened. Deleting every selector that the ledger does not know would destroy those of a job whose bundle has yet to be restored.

**Cost.** One listing of an empty folder every ten seconds for a day, for each `erase` that a change of leader has interrupted.

**Test.** `AbandonedSelectorTest`.
