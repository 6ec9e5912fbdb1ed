# Doubts of 0.7.0 only warned, and stopped no other job's gate

**Found by** a developer (a model), by reading.

**How it showed.** An archive from which 0.7.0 had freed another table's rows passed its audit with a warning. Even where the audit failed, another job could release a rewritten copy of the freed rows without one of their columns.

**Cause.** Six kinds of doubt warned, since most records of that look are sound. A proof at a home took every heir, doubted or not.

**Fix.** [No doubted heir proves a row](../doubted-heirs.md).

**Cost.** Some sound ledgers and bundles of 0.7.0 need one `erase --gone --shards`. The project's own fixture of format 9 is one.

**Test.** `DoubtfulActsTest`, and `FormerStoriesTest.norOfRowsThatALedgerDoubtsUntilTheShardIsAccepted`.
