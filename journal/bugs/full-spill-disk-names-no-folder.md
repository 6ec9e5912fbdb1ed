# A worker's full disk was reported without its folder

**Found by** a tester (a model), who put the workers' folders on a file system of 16 KB.

**How it showed.** The run waited, as it should, but its only cause was "No space left on device". An operator would have looked at the work store.

**Cause.** [The check of keys](../locating-keys.md#the-check-of-keys) writes its temporary file through a plain channel, and so does a large draft. The system's message names no path.

**Fix.** Both write through one method, whose failure names the folder and says that it is a worker's.

**Test.** `SpillFileTest.aRefusedWriteNamesItsFolder`.
