# A large `jsonb` value exhausts the heap

**Found by** a tester (a model), as a lead: a value of 100 MB in a heap of 1 GB.

**How it showed.** A string of that size is VERIFIED. An array of 50 million numbers was refused with an `OutOfMemoryError`, which could as well have hit another task.

**Cause.** The canonical form of such an array is several times its text, and the reader's budget counted it only once it was whole.

**Fix.** `Memory.Copies` counts a column's converted values before each growth of their buffer. The reader then waits for room, or refuses the file with `file-over-limit` and says that the heap is too small. No file that
passed is refused, since the same bytes were counted afterwards.

**Left.** A `jsonb` value inside a list, map or struct is still counted afterwards, and the copy that sorts a large object's members is not counted.

**Test.** `MemoryTest.aJsonbValueThatOutgrowsTheHeapIsRefusedBeforeItTakesTheMemory`.
