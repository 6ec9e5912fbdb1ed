# An archive on a tmpfs was released

**Found by** the tester of the stores (a model).

**How it showed.** With the archive in `/dev/shm`, `release` printed the source.

**Cause.** A sync of a tmpfs succeeds, and only FUSE was refused.

**Fix.** The gate refuses an archive that lies on or holds a file system in memory, as `archive-not-durable`. A source may lie there.
An overlay whose layers are in memory is not recognised.

**Cost.** Where `/tmp` is a tmpfs, a trial there can verify but not release.

**Test.** `ArchiveInMemoryTest`.
