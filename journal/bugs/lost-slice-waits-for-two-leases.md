# A lost worker's slice waited for two leases in a row

**Found by** a review of the tests' history (a model). `ServerLimitsTest` had once demanded a restart within 7 s, and had come to allow 17.

**How it showed.** A worker died while it read a slice over a server's only connection. The next worker began 15 s later.

**Cause.** The leader waited 5 s for the worker, and only then began to count the connection's lease of 10 s. The worker counts that lease from its last poll.

**Fix.** The leader counts from that poll too. A task that fetches rows gets a lease of 6.5 s. Counts and other tasks that fetch none keep 10 s, since a count that is broken off may lose half an hour.

**Cost.** A hitch of the leader of about 5 s now breaks off the slices under way, where it took 8 s before.

**Test.** `ServerLimitsTest` has its 7 s back, and still demands that nothing starts while the lost worker may hold its connection.
