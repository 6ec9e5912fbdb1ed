# A failed task's large buffers stayed in memory until a collection

**Found by** a review of [the buffers from `malloc`](../tables-on-which-we-lose.md) (a model). No run has shown it.

**How it would show.** A worker whose scans fail or are cancelled again and again grows by the files that each had fetched ahead. The JVM does not count memory from `malloc`, so it starts no collection for its sake.

**Cause.** Three paths dropped a buffer without giving it back. `ReadAhead` forgot the values that had arrived or were still arriving when its consumer failed. A failed read of one part of a large file kept that part's buffer.
And a buffer that came back after its task had ended stayed with that task's lender. A large file's copy on disk was dropped in the first way too.

**Fix.** `ReadAhead` closes each value that holds memory or disk and never reaches the consumer, whenever it arrives. The other two paths give their buffers back. That is safe because a store's read writes nothing after it has thrown.
Asking for a collection after so many new bytes would have hidden the cause, and freed nothing on an idle worker.

**Test.** `ReadAheadTest.aConsumersFailureClosesWhatHasArrivedAndWhatArrivesLater` and `BuffersTest.aBufferThatOutlivesItsTaskReturnsToThePool`.
