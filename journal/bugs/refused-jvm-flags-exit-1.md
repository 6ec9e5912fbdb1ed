# A JVM that did not start looked like a MISMATCH

**Found by** the model that listed the promises, from a contradiction in the manual.

**How it showed.** With `SHARDPROOF_JAVA_OPTS=-Xmx8gb`, or a tight `ulimit -v`, every command exited with 1.

**Cause.** The JVM replaces the launcher, and exits with 1 if it cannot start.

**Fix.** If the user has given flags or limited memory, the launcher first starts the JVM with `--dry-run`, and exits with 70 if that fails. Staying on as its parent would have changed the process id that supervisors signal.

**Wrong turns.** The first trial outlived a launcher that was stopped, and `ReleaseArchiveTest` took it for a node of the demo.

**Still open.** Without flags or limits there is no trial, so a JVM that fails for another cause, such as a damaged jar, still exits with 1. A trial at every
start would close most of that, and make each short command a fifth slower. It has not been tried. `LauncherTest#norIsOneWhoseJarIsDamaged` is expected to fail.

**Cost.** About a tenth of a second for each such start. An agent among the flags starts twice.

**Test.** `LauncherTest#aJvmThatRefusesItsFlagsIsNoVerdict` and `#norIsOneThatHasNoRoom`.
