# A restore dropped key indexes of over 64 MB

**Found by** a developer (a model), by reading.

**How it showed.** A job without releases gives way to the bundle's, and its scratch goes. Larger runs went with it, so checked rows that were compacted with later ones could not be proved.

**Cause.** Runs were copied through the leader's heap.

**Fix.** Large ones are copied past the heap. A bundle still cannot carry them, and says so when it is made.

**Test.** `RestoredKeysTest` covers the copy. No test restores a job of that size.
