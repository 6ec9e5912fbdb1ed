# A JVM that did not start looked like a MISMATCH

**Found by** the model that listed the promises, from a contradiction in the manual.

**How it showed.** With `SHARDPROOF_JAVA_OPTS=-Xmx8gb`, or a tight `ulimit -v`, every command exited with 1.

**Cause.** The JVM replaces the launcher, and exits with 1 if it cannot start.

**Fix.** The launcher first starts the JVM with `--dry-run`, and exits with 70 if that fails. Staying on as its parent would have changed the process id
that supervisors signal, and a killed launcher would have left the JVM running. A JVM that the system refuses memory later also exits with 1, after printing a
report on standard output. `-XX:+SuppressFatalErrorMessage` makes it abort instead, for every command but `node`.

**Wrong turns.** The first trial outlived a launcher that was stopped, and `ReleaseArchiveTest` took it for a node of the demo. At first the trial ran only if
the user had given flags or limited memory, which missed a damaged jar and `ulimit -n 64`. `-XX:OnError='kill -ABRT %p'` would have kept the JVM's report, but under
`ulimit -v` the JVM had no room to start the shell, and exited with 1 as before.

**What was run.** A real `verify` under 8 values of `ulimit -v` and 6 of `ulimit -d` ended with 0, 70 or 134. Of the 8, 7 had given 1 before the flag was added.

**Left.** A JVM that passes its trial and fails to start a moment later, because memory ran out in between, still exits with 1. Only a parent could tell.

**Cost.** One more start of the JVM for each command, about a tenth of a second. An agent among the flags starts twice. A crash of a command other than `node`
leaves no report, unless the user turns the flag off.

**Test.** `LauncherTest#aJvmThatRefusesItsFlagsIsNoVerdict`, `#norIsOneThatHasNoRoom`, `#norIsOneThatLosesItsRoomLater` and `#norIsOneWhoseJarIsDamaged`.
