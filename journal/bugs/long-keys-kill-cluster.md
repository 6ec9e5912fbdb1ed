# Long offending keys killed every control node in turn

**Found by** the tester of clients, access and stress (a model).

**How it showed.** 10,000 missing keys of 60 kB exhausted the heap of each leader.

**Cause.** Lists were bounded by their count and their compressed size, and unpacked on the leader.

**Fix.** Workers and the leader end a list at 32 MiB of JSON, and the shards of one status share that much. The totals still count every key.

**Cost.** Such a list is cut short, and says so.

**Test.** `OffenderListTest`.
