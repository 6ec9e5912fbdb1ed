# Rows that named large objects were deleted without them

**Found by** a model that read the journal and the code.

**How it showed.** An archive of the oids alone was VERIFIED. After the deletion, nothing referred to the objects any more.

**Cause.** An `oid` was compared as a number.

**Fix.** A table is refused if a compared `oid`, also within an array or a composite, names a large object. `uncompared` gives it up.

**Cost.** One more scan for each such column, if the database has any large object.

**Test.** `DatabaseSourceTest#anOidThatNamesALargeObjectIsRefusedUnlessItIsGivenUp`
