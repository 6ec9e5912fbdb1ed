# A full disk under `--out` exits with 3

**Found by** the tester of clients, access and stress (a model).

**How it shows.** `release --out` on a full disk recorded its releases, saved no list, and exited with 3, which tells a script to wait and repeat.
`certificate`, `manifest` and `bundle` do the same. No file was left half written.

**Cause.** `Main` maps every `IOException` to 3, and does not tell the command's own failed writes from the service's silence.

**Fix.** A failed write under `--out` is a `LostOutputException`, which exits with 4. A wrong path still exits with 2.

**Test.** `LostOutputTest`, in which a limit on the size of files stands for the full disk.
