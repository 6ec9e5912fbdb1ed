# A NUL in a key made a list name another file

**Found by** the tester of the stores (a model).

**How it showed.** On SeaweedFS, `release -0` printed `part-0\0b`, which reads as the unarchived `part-0`.

**Cause.** Names were tested only for lists without `-0`.

**Fix.** A source data file with a NUL in its key refuses its shard at the listing, before any list exists.

**Test.** `aSourceFileWhoseNameHoldsANulRefusesItsShard` in `ListingCheckTest`.
