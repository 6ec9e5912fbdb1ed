# A leader with a damaged temporary file led on

**Found by** the tester of the record under faults (a model).

**How it showed.** After one bit flipped in the file that holds a verdict's keys, `status` and `verify` failed until the leader was killed, although two sound nodes ran.

**Cause.** Only the request failed. Had an entry read that file, this one replica would also have skipped the entry.

**Fix.** The failure is an `Error`, and goes straight to the handler that ends a node, as after a full heap. A restart rebuilds the file from the log.

**Cost.** The node must be restarted, as its service manager does.

**Test.** `SpilledTest`.
