# A redaction closed with its text still there

**Found by** a tester (a model), on 0.9.0.

**How it showed.** `erase --set title=removed --set body` listed rows that nobody owed. The rewrite gave `title` a third value and left `body`. The audit closed the erasure, and a later export with those texts was released.

**Cause.** One test said both whether a row counts as redacted in a digest, and whether it is left or back. A third value rightly fails the first, and so passed the others.

**Fix.** `ListedRows.remains` answers the second question: any listed value is enough. `isAsListed` still answers the first, so a third value in an owed row still fails the audit. Where keys repeat, a row with a third value is another row.

**Options that lost.** Keeping the erasure open on any third value would leave no way to close it once that value has been accepted.

**Cost.** None was measured.

**Test.** `ExactListsTest#aRedactionStaysOpenWhileOneListedValueRemains`.
