# One listing during a compaction misled an act

**Found by** a model, as a developer, from two leads.

**How it showed.** A listing that missed a compacted file made `erase --gone` sign a loss that had not happened, and made an audit close an erasure that had not begun. One that met the old and the new file made `erase` sign twice the rows.

**Cause.** A verdict is confirmed by a second listing, but an act was not.

**Fix.** `ArchiveLook` lists again, and the act starts anew unless its result still holds. Demanding the same files would starve on a live archive. So did demanding the same rows of the whole shard, as a tester showed with `gone_starves_beside_a_writer`. A compaction that stands still through both listings is a state of the archive like any other.

**Cost.** One more listing for each job of an act, and for the run that finishes an erasure. To accept a loss for a whole shard, its writers have to pause.

**Test.** `ErasureDuringCompactionTest`.
