# `status` exited 0 while an archive file could not be read

**Found by** the tester of the deletion gate (a model).

**How it showed.** It printed VERIFIED beside a doubt.

**Cause.** The exit status looked only at verdicts.

**Fix.** A doubt gives exit status 3. The verdicts stay.

**Cost.** None.

**Test.** `ExitStatusTest.statusDoesNotPassWhileAnArchiveFileIsInDoubt`.
