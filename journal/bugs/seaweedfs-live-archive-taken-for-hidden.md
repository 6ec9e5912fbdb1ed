# A live archive on SeaweedFS was refused for a file that was merely new

**Found by** the third tester of the clients (a model).

**How it showed.** In a versioned bucket, a folder had 1,100 deleted keys, and a writer went on adding files. Every `verify` gave `path-hidden`.

**Cause.** The check for [hidden files](seaweedfs-hides-folders.md) lists the versions after the files, and from 1,000 deleted keys on took any key that only the later listing had for hidden.

**Fix.** Deleted keys are no longer counted. The range is listed once more, and a key is hidden only if that listing lacks it too while a HEAD finds it. That also catches deleted keys
that are spread over many subfolders.

**Cost.** A range that gains a file during its listing is listed twice.

**Test.** `BlindSpotsTest.aFileThatIsMerelyNewIsNotHidden`.
