# A file that was replaced between two reads had a sound worker set aside

**Found by** a tester (a model). This was during the work on 0.9.0.

A worker met a half-written file in a live archive, and its scan was passed to a second worker. By then the writer had finished, so the second scan ended with `file-changed`.
The scheduler took any end without a fault of bytes for a successful read. It set the first worker aside for ten minutes, and the manual says to replace such a machine.

A scan that has missed a file now outvotes nobody. `OutvotedWorkerTest` has the case.
