# A damaged member list spread to all disks

**Found by** the tester of the cluster under faults (a model).

**How it showed.** After one flipped bit in `raft-meta.conf`, the two sound nodes could not elect.

**Cause.** Ratis prefers that file, which has no checksum, to the settings, and a new leader commits it.

**Fix.** The members never change, so the file is deleted before each load. Comparing its names was weighed, but a bit can also flip in a role or an index. The copies in the log have checksums.

**Cost.** None.

**Test.** `LostDiskTest.aDamagedMemberListDoesNotSpread`.
