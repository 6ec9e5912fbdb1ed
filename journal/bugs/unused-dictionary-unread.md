# A damaged dictionary passed if no row used it

**Found by** a tester of plain files and stores (a model).

**How it showed.** One bit flipped in the dictionary page of a column of NULLs. The shard was released, and pyarrow could not read the file.

**Cause.** A page was decoded only when a row needed it.

**Fix.** The first read of an archive file also loads an unused dictionary, and decompresses a data page without entries. Damage there is a `read-back` fault, so released shards still audit.

**Cost.** Such pages are nearly always a few bytes long.

**Test.** `ReadBackTest.aDictionaryThatNoRowUsesMustBeSound`.
