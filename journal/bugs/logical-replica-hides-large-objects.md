# A logical replica hid large objects

**Found by** the tester of replicas and poolers (a model).

**How it showed.** A release read a subscriber, and its script dropped rows on the primary whose `oid`s named large objects.

**Cause.** Logical replication carries the numbers but not the objects, so the subscriber showed none.

**Fix.** A compared `oid` column is refused on a subscriber. A test in the script would have come after the verdict.

**Cost.** Such a table must be read on the primary or a standby.

**Test.** `DatabaseSourceTest#anOidThatNamesALargeObjectIsRefusedUnlessItIsGivenUp`
