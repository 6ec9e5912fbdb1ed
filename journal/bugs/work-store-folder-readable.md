# A work store's folder was readable by every user

**Found by** a reading of the code (a model).

**How it showed.** Nodes that were started by hand wrote keys of rows and secret sums under the caller's umask.

**Cause.** Only the systemd units and the local cluster made the folder private.

**Fix.** The launcher sets the umask 077 for `node`, which also covers folders that are made again after a wipe.

**Wrong turns.** Changing the mode of `--work` itself could close a folder such as `/tmp` to everyone else.

**Cost.** All nodes on a shared folder must run as one user. What an earlier version wrote needs one `chmod`.

**Test.** `LauncherTest.whatANodeWritesIsPrivate`.
