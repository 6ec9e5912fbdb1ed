# An audit started although an archive object was in cold storage (partly fixed)

**Found by** an earlier review, and repeated by the tester of clients, access and stress (a model).

**How it showed.** With the 20,001st object in GLACIER, the audit read the rest in vain, and left the job in doubt.

**Cause.** The search stopped after 20,000 objects.

**Fix.** It lists 16 ranges at a time for up to 8 seconds. A cold object that this does not reach is still met only by its read, which
refuses the audit and passes nothing. The whole cure is to take storage classes from the audit's own listing.

**Cost.** An audit of a large archive starts up to 8 seconds later.

**Test.** `ColdObjectsTest`.
