# `explain` states a repaired fault as present (open)

**Found by** the tester who followed the manual as a newcomer (a model). 0.7.0 has it too.

**How it shows.** After a duplicate's second copy has been dropped, and before the next `verify`, `explain` still says that the key occurs more than once, and that its copies are equal. Those are the source's and the archive's only one.
A missing row that has been copied is still called missing. No row is lost while the source remains, since the next `verify` finds a second repair's damage.

**Cause.** Its first line gives the last verdict's kind in the present tense, and nothing compares that with the files as they are now.

**Fix and test.** None. The find was overlooked until too late. `explain` should say what the verdict found, and ask for `verify` if the copies no longer fit that.
