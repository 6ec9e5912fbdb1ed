# Reports that the leader refused for their size were sent again for ever

**Found by** a model, from reading the code. It was not reproduced with real reports of 256 MiB.

**Cause.** A worker sends up to 32 reports together, and repeated a refused request unchanged. It then handed in nothing more, and kept its leases.

**Fix.** Refused reports go one by one. One that is refused alone is replaced by a crash that names the cause, so that its task is refused after five tries.

**Cost.** None.

**Test.** `ReportsTest`.
