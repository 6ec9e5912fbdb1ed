# A tight limit on memory or open files ends the JVM with status 1

**Found by** the fourth tester of the deletion gate (a model).

**How it showed.** On equal sides, `verify` exits with 1 under `ulimit -v 5000000` or `ulimit -n 24`.

**Cause.** The launcher's trial only starts the JVM, which dies later, and it is not made for a limit on files.

**Fix.** Open, and not attempted. It fails on the safe side.

**Cost.** None.

**Test.** `LauncherTest.norIsOneWhoseJarIsDamaged` shows another cause of the same status.
