# A killed `release > file` left half a path (K15)

**Found by** the tester of the deletion gate (a model).

**How it showed.** After SIGKILL the file ended inside a name, which was a parent folder's.

**Cause.** Linux looks for a fatal signal at each page of a write to a file.

**Fix.** If standard output is a file, the names go through a pipe to `setsid cat`, which a kill of the command or its process group does not reach. `release` waits for it, and takes back a name that a full disk has cut. A kill of both processes, or a loss of power, can still cut the file; only `--out` is safe from that.

**Wrong turns.** Refusing a file as standard output would close the rest, but breaks the documented `release > file`. Padding names away from page boundaries would put empty names into the list.

**Cost.** `release > file` needs `setsid` and `cat`.

**Test.** `ReleaseOutputTest`.
