# One failed read could delete a sound part of the log

**Found by** a reading of the code (by a model).

**How it showed.** In a test, a segment that could not be opened was deleted at the node's start. The node then counted as an old disk, so nothing was answered wrongly, but in a cluster of one node that was the only copy.

**Cause.** Ratis must be allowed to drop a torn end of its log, and that setting takes every error of reading for such damage. So did our own look at the segments.

**Fix.** A segment counts as damaged only if its bytes can be read and fail to parse twice. If none is damaged, any error ends Ratis's load, which is tried again. A folder that fails twice is set aside whole.

**Cost.** The log's segments are read once more at a start, and one more private member of Ratis is used.

**Test.** `LoneNodeTest.aSegmentThatCannotBeReadIsNotDeleted`.
