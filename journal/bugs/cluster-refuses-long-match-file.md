# A cluster refused a `--match` file within the limit

**Found by** a model that tested 0.7.0 through its commands.

**How it showed.** 100,000 lines of three columns were refused in a JSON library's words.

**Cause.** Every request was bounded to 500,000 JSON tokens, and a line takes two more tokens than it has columns.

**Fix.** An erasure may have one token for each 256 bytes of the node's heap, which at 512 MiB allows 100,000 lines of 18 columns. Beyond that the refusal names both remedies. No bound at all would let a body of short values take more than ten times its size on the heap.

**Cost.** A longer erasure takes more of the leader's heap.

**Test.** `ApiServerTest.anErasureMayHaveAsManyLinesAsTheManualSays`.
