# A large file from S3 is mapped into memory whole

**Found by** the tester of clients, access and stress (a model).

**How it shows.** A worker on one core had 2.65 GB resident while it read a file of 1.2 GB a side. The verdict was right.

**Cause.** `SpoolFiles` maps the whole copy of a file, and mapped pages count as resident.

**Open.** No fix has been tried.

**Test.** `OpenMemoryBugsTest.aLargeRemoteFileIsNotHeldInMemoryWhole`, which is marked as a known bug. It compares the largest buffer with the heap.
