# A reused file name hid a renamed source

**Found by** a model, as the tester of a fix (`same_name_hides_renamed_source`).

**How it showed.** After a wipe of the work store, the source folder was renamed and given as the archive. A later export reused its first file's name, and `verify` and `audit` passed. `certificate` refused.

**Cause.** It is a gap in the recognition of renamed sources, and has not been traced further.

**Fix.** None has been tried. **The bug is open.**

**Test.** There is none yet.
