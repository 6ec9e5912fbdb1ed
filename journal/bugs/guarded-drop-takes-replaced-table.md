# MySQL's guarded DROP took a new table of the same name

**Found by** a tester (a model).

**How it showed.** Late rows were exchanged into a new table with the old name. The saved guard was run again, and dropped it.

**Cause.** The guard knew the table only by its name.

**Fix.** The identifier has the count and a checksum of the compared rows, and the guard computes both under a write lock. That also stops it after any write to the table. [The options](../database-guards.md#knowing-the-table) are in the journal.

**Cost.** The guard reads the whole table. The checksum took the server about 2 s more for a million rows of 500 bytes, in the release and again in the guard.

**Test.** `GuardedDropTest#aTableWithAnyOtherRowIsKept`
