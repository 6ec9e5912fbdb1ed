# `init` on a full disk leaves a part of the job file

**Found by** a model, as a tester.

**How it showed.** The file was empty.

**Cause.** A failed write is not taken back.

**Fix.** Open. `InitCommand.write` should create the file, and delete it if the write fails. That was written, but not run.

**Cost.** None.

**Test.** None. `LostOutputTest` has the case, and would only have to assert that the file is absent.
