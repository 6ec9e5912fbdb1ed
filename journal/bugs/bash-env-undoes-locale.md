# `BASH_ENV` could undo the launcher's locale

**Found by** a model, as a tester of a fix, with `bash_env_undoes_locale`.

**How it showed.** `retire --reason Müller` was recorded garbled if that file set `LC_ALL=C`.

**Cause.** The shell between [the launcher and its JVM](jvm-start-exits-as-mismatch.md) read the file again.

**Fix.** That shell reads no such file.

**Cost.** None.

**Test.** `LauncherTest` sets such a file where it tests the locale.
