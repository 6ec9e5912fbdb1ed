# Evidence belongs to an archive

**Problem.** Eight classes each guessed whether two archives were one. Some left out the store, and some the folders that a pattern spells out. Findings were handed to
the jobs that named a folder at that moment, which missed migrated rows, restored jobs and interrupted readers. Testers showed a dozen false passes and lost last copies of this kind.

## One question

`Overlap.of` takes two homes, or two bare folders, and answers SAME, WITHIN, AROUND, PARTLY, APART or UNKNOWN. A caller asks `mayShareFiles` where a bad fact should spread,
and `isWithin` where a pass needs one archive, so the unknown helps neither.

| Option | Why it lost or won |
|---|---|
| An id stored in each archive | shardproof writes nothing there, and a copy would carry the id along. |
| Two places are unknown, since a store can have two names | No mirror could ever be told from its original. |
| **Two places are two stores, unless `at` names both** | Chosen. It is what pins already mean. |

A second name can therefore hide that two archives are one. So no precaution that went by equal paths was dropped for APART: a release still covers paths, findings still pass between
kept jobs by path, and equal versions with other bytes count under any name. Where equal paths would grant something, as when a home moves, the source is [refused](bugs/release-of-mirror-moves-home.md).

`Home.holds`, `covers` and `hasFolderOf` remain, and take an unknown place for the same. The ledger replays some of their callers, and others compare a home with terms, which have no place.

## Facts are looked up

| Fact | Looked up by |
|---|---|
| A doubt, a failed audit, missed rows, a restore | `KnownDamage`, for gates and for alarms |
| A later read with other bytes | `LaterReads`, before a gate's listing and before it believes versions |
| A move by another job | `LeftCopies` |

`forget` would take such facts away, so `Dependents` settles them first.

## Wrong guesses

- A doubt's count never falls, and migrated rows get no new verdict. The first version would therefore have read them at every gate, for good, after one outage. An audit's report now says which doubts it has answered.
- `LaterReads` at first skipped each scan whose page any of the manifests had. With two manifests, a rotten scan that one of them named was never held against the other.

## What a gate still believes

A file that nobody has read since it rotted has its old version, size and time. A store in which it is sound answers every request alike, except a read of that file. So a gate that is to notice
must read every other table's archive whole, each time. Reading all files once one has changed, as 0.8.0 did, only ties that to chance. `audit --reread` bounds the age of the last read instead.

## Source files in a relocated archive, after a wipe

This is still open, and I only read the code for it. A gate whose manifests are lost already refuses files that were born before the verdict, unless they can only be another shard's. But `verify` and `audit` pass them, and the operator then deletes from a saved list.
To refuse there too would fail every archive that was moved with `mv` and partly compacted before the wipe. One narrower rule is left to try: refuse a file that was born before the verdict, has been moved since, and is in no chunk of the last listing.
A run replaces those chunks before it asks, so they would have to outlast the refusal. `RenamedSourceTest.soIsOneSourceFileThatIsMovedThere` shows the bug.
