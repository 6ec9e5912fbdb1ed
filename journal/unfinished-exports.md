# Scanning an export that has not finished

A shard whose export showed a staging folder or a missing `_SUCCESS` was refused at the listing, and neither side was read. So all reading began only after the export's last file.

`verify` now scans the shard's committed files and the archive, and then gives the same refusal. Nothing new is trusted: the scans are ordinary ones, named by their files' versions, and a later run inherits from
them as after a repair. The verdict still needs a listing without the marks.

`command_costs.py`'s cluster and mock ran on four cores of a busy machine, once each. A job of 20 shards was verified before its export, again with a random 95% of its files and a `_temporary/`, and then finished.

| Files on both sides | The run at 95%: before; after | The last run: before; after | Files that it read: before; after |
|---|---|---|---|
| 10,000 | 3.4 s; 11.7 s | 11.2 s; 4.7 s | 10,000; 250 |
| 100,000 | 6.0 s; 23.8 s | 22.9 s; 6.2 s | 100,000; 2,500 |

The wait at the target's size was not measured. The last run still searches the shard's whole key index for repeats, and rewrites the summary of each chunk that has gained a file.

- **A staged file is not read.** Its writer will rename or delete it, and a file that vanishes fails its whole chunk's scan. Passing it over as a marker lost, because a scan that lacks its rows would then be whole.
  It counts as a fault instead, so that scan can only be inherited from. A committer that stages everything until its end therefore gains only the archive's scan.
- **Faults of the source go unreported** in such a run, since a half-written file looks damaged. Those of the archive are reported.
- **The refusal comes later,** after the reading. Audits and gates do not scan ahead.
