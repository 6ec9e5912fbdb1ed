# An interrupt in a command's first moments was lost

**Found by** a model, as a tester of a fix, with `early_interrupt_is_lost`.

**How it showed.** Ctrl-C within 40 ms of the start was lost in 2 tries of 60, and a signal to the launcher alone in 12.

**Cause.** A child in the background ignores INT until it has reset that. Bash also drops an INT that its present child outlives.

**Fix.** The launcher traps INT from its start, passes it on as TERM, and exits with 130.

**Cost.** None.

**Test.** `LauncherTest.aSignalToTheLauncherEndsItsJvm` has the later case. Only the script tries the first moments.
