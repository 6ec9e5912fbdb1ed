# A JVM that could not start exited with 1, like a MISMATCH

**Found by** a model that read the code.

**How it showed.** Once a trial start had passed, a limit on processes that was reached later ended `verify` with status 1.

**Cause.** The launcher replaced itself with the JVM, whose status for a failed start cannot be set. A trial shows only that a start was possible earlier.

**Fix.** The launcher [stays as the JVM's parent](../launcher.md#a-start-that-fails), and the remembered trials are gone.

**Cost.** A command is two processes. `kill -STOP` must name the process group, as a terminal's Ctrl-Z does.

**Test.** `LauncherTest.aStartThatFailsAfterItsTrialIsNoMismatch`, and the two tests before it.
