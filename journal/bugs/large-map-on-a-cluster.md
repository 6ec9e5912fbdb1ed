# A cluster refused a shard map that a job file may name

**Found by** a review of the limits of requests (a model).

**How it showed.** `verify --server` refused a map of more than 190 MiB, although one may have 1 GiB.

**Cause.** A map travels in Base64 in one request, and no body could exceed 256 MiB.

**Fix.** A request that carries bytes may have 1,536 MiB. Bodies of more than 256 MiB take turns until they are answered, and a node takes one only if its heap is six times as large.
Otherwise it names the heap that it needs. Sending the map in parts would not have saved that heap, since the leader holds whole maps to compare an edit and to export a job.

**Cost.** A map of 1 GiB needs control nodes with a heap of 8 GiB.

**Test.** `LargeMapTest`.
