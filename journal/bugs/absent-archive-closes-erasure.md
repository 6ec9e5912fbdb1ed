# An audit of an unmounted archive closed erasures that had not begun

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** One audit ran while the archive's folder was absent. It failed, but closed the open erasure. Later audits passed with the selected rows of an unreleased shard all there, and deleting them as announced gave MISMATCH.

**Cause.** The upkeep at the end of a run read an absent folder as an empty archive, in which no selected row is left. It minded a loss only in the shards from which the erasure had taken owed rows.

**Fix.** There is no upkeep on an archive whose folder is absent or unfit. Testing the folder alone would miss an empty mount point, or a part that is not mounted. So a job also finishes no erasure while any of its obligations is unproved, or its listing is refused. An archive without any file finishes none that selected rows which nobody owes.

A missing part that holds no owed rows but the selected ones still looks like an erasure that has been carried out.

**Cost.** An erasure stays open, and keeps its values, until any other loss of its jobs has been mended or accepted.

**Test.** `InterruptedActTest.anArchiveThatIsNotMountedClosesNoErasure`.
