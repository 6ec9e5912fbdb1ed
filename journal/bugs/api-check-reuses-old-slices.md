# A repeated API request released a table on the slices of a check that had been given up

**Found by** a tester (a model).

**How it showed.** A client's `check` with an `id` timed out in mid-read. A row changed in a slice that had been read, and the same request, sent again later, released the table.

**Cause.** Slices are kept under the request's id, so that a fail-over repeats no read. They were dropped only when the gate ended well.

**Fix.** A gate that fails drops them too, and so does each slice that ends after its gate. The manual says what the `id` is for.

**Cost.** A command whose connection breaks reads its tables again. If the leader dies in mid-read, its slices still wait for the same `id` without a limit, since they have no time.

**Test.** `DatabaseReleaseTest.aRequestThatWasGivenUpLeavesNoSliceToItsRepeat`.
