# A killed deletion went on

**Found by** a tester (a model).

**How it showed.** `delete-released` got `KILL`, and its parent did not collect it at once. Its lanes deleted the other 1,599 files.

**Cause.** The lanes asked `kill -0`, which succeeds for a zombie.

**Fix.** They watch a pipe that only the script holds open for writing, which ends with the process however that ends. A lane that stops writes a byte into the same pipe, so the file that used to say "go" is gone. The test is a builtin, and costs no process, which a lock would.

**Test.** `LastMomentWriteTest.theLanesEndWithAScriptThatNobodyHasCollected`.
