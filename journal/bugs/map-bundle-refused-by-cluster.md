# A cluster refused the bundle of a job with a large map

**Found by** the tester of clients, access and stress (a model).

**How it showed.** `restore` exited with 2 for a map of 170 MB that `verify` had taken.

**Cause.** The map was in Base64 inside the export, which was in Base64 again.

**Fix.** `restore` sends the map by itself, as `verify` does.

**Cost.** None. A map of more than 190 MiB still fits in no request to a cluster, and is refused at once.

**Test.** Only the find's own script, since the case needs gigabytes.
