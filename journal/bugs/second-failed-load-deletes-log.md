# A second failed load deleted the log that the first had set aside

**Found by** a tester who read the code (a model).

**How it showed.** It was not seen in a run. A cause outside the files fails the load of the empty folder too.

**Cause.** Each folder that was set aside took the place of the one before.

**Fix.** They are numbered. A folder that has never caught up goes to `set-aside-empty`, so that they do not pile up.

**Cost.** Each damaged log stays until an operator deletes it.

**Test.** `ReplicaFolderTest`.
