# A paused follower held a credential's reads

**Found by** the tester of clients, access and stress (a model).

**How it showed.** Every read of that credential failed, also at the leader.

**Cause.** A reply was written without a deadline, under one of eight permits.

**Fix.** A caller that takes nothing for 8 s loses its connection.

**Cost.** A caller must take 8 KiB a second.

**Test.** `StalledCallerTest`. Its first form stalled nothing, since the kernel took replies of 16 MiB whole.
