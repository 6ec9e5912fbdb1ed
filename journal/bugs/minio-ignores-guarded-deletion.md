# The guarded deletion took an overwritten file on MinIO

**Found by** the author of [the guard](overwritten-file-deleted-by-name.md) (a model).

**How it showed.** MinIO ignores a deletion's condition, so the manual's recipe deleted a file that had been overwritten after its release. Two pages also still deleted with a bare `xargs`.

**Cause.** The recipe left the comparison to the store. And as a shell function on one page, it was too long to repeat on the others.

**Fix.** `scripts/delete-released` replaces both functions, and every page uses it. Before each batch it lists the ETags and compares them itself.

**What remains.** On MinIO, a write between that listing and the deletion is still lost. No request there is both.

**Cost.** One listing of the keys' common prefix for each thousand files.

**Test.** `GuardedDeletionTest.inABucket`, now on MinIO too
