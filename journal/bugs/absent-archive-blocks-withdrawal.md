# An audit of an unmounted archive made a mistaken erasure final

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** A mistaken erasure selected all rows of a released shard. After one audit of the absent folder, it could not be withdrawn, and the untouched archive was MISMATCH.

**Cause.** The absent folder was read as an empty archive, which is just what the erasure would have left.

**Fix.** That of [the other erasures that such an audit closed](absent-archive-closes-erasure.md).

**Cost.** An archive that has been erased whole needs its empty folder before the erasure closes, as its audit does.

**Test.** `InterruptedActTest.norOneThatSelectsAllOfItsRows`.
