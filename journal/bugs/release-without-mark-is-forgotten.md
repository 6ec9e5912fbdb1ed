# A release passed without its high-water mark

**Found by** a model, as a tester of recoveries and upgrades, with `release_without_mark_is_forgotten`.

**How it showed.** The work store took no writes, and every control node was up. A release passed. The disks then went back to a snapshot, and the cluster opened without that release or any doubt.

**Cause.** An entry that every node has needs no mark, and a deletion only had to read the store.

**Fix.** A reply that permits a deletion waits until the leader's mark covers all that is settled.

**Cost.** One write before each such reply. They give up after 15 seconds while the store takes none.

**Test.** `UnmarkedDeletionTest`
