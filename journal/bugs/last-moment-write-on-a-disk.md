# The guarded deletion lost a local file that was written at the last moment

**Found by** the script's author, and listed as undetectable. A tester (a model) showed it by delaying `rm`.

**How it showed.** An exporter replaced a file between the script's last look and `rm`. The new rows were deleted, and the script exited with 0.

**Cause.** The look and the removal both went by a name that a writer also uses.

**Fix.** The script checks and hashes the file as before, and then renames it to `deleting-INODE-NAME`. A later writer makes a new file. It then looks for a process that has the file open for writing, compares the inode, size and time of writing once more, and only then removes it. Otherwise it puts the file back, without replacing a newer one.

| Option | Why it lost |
|---|---|
| Rename before hashing, as [the first version](overwritten-file-deleted-by-name.md) did | A renaming changes the file's identity for good, so every stop, and a kill at nearly any moment, left a half-deleted source that no release passes. Now only a real last-moment write does that. |
| A hidden name | `verify` would pass over a late file that a kill had left under it. |
| Let a second run put every renamed file back | A sound one would then count as changed. So the second run removes it if it has the listed inode and bytes, and was last written before the listed time. |
| A lease, which the kernel refuses while anybody has the file open for writing | Bash cannot take one, and it needs the file's owner. |
| One look for writers at the start | It misses an exporter that opens the file later and waits for its query. |

**The fix caused a refusal,** which a new tester (a model) found. A writer that only kept the file open had it renamed and put back, and so stranded the shard. The script now also looks for writers once at its start, and leaves their files untouched.

Lanes ignore `TERM` and `HUP` between the renaming and the removal, so only `KILL` or a power loss leaves such a name.

**Cost.** Each file takes four more processes, one of which looks through all open files of the machine. 300 tiny files took 11.8 and 14.5 s of CPU, against 4.4 and 4.3 s before, in turn on a busy machine. Hashing outweighs that from about 20 MB a file.

**What remains.** A writer that has the file open on another machine, under an account whose processes the script cannot see, or only as a mapping, is noticed only if it writes before the last look.

**Test.** `LastMomentWriteTest` writes at each step, and kills the script after the renaming.
