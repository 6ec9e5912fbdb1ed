# A worker on an older copy misses a late file

**Found by** the tester of the record (a model).

**How it showed.** One worker of two had the endpoint of a snapshot. 3 of 12 and 8 of 12 new jobs were VERIFIED although the real source had a late file; 0.5.0 gave 7 of 12.

**Cause.** Views are compared by each folder's first file, and one worker can draw both listings.

**Fix.** Open. Give the confirming listing to another node.

**Cost.** None.

**Test.** None yet.
