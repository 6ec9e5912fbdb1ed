# A `chmod` made a released file an archive file

**Found by** the tester of the deletion gate (a model).

**How it showed.** A job with swapped sides released the other copy.

**Cause.** Files were matched by path and version, and a local version holds the time of change.

**Fix.** At the gate, a cleared path never counts as an archive file, whatever its version, since the printed list holds only paths.

**Cost.** A folder that was a source can become an archive only under other file names.

**Test.** `OnlyCopiesTest#theOtherCopyOfASourceThatMayGoStays`
