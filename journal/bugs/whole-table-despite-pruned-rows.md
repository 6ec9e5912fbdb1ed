# A row in the wrong partition was dropped unread

**Found by** a tester (a model).

**How it showed.** After `EXCHANGE PARTITION ... WITHOUT VALIDATION`, a release read two of three rows and said `wholeTable`.

**Cause.** MySQL pruned the same partition from the slices and from the count. `wholeTable` asked only whether a row lay outside the range.

**Fix.** A partitioned table is counted without a WHERE, and `wholeTable` asks whether there are more rows than were counted. A release of one slice now counts again too.

**Cost.** Each count scans all partitions of a MySQL table.

**Test.** `GuardedDropTest#aRowInTheWrongPartitionIsNotOverlooked`
