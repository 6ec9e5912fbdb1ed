# A folded list missed a row that was redacted and then deleted

**Found by** a tester (a model), in a fix that no release had.

**How it showed.** After `--set body=removed`, a second erasure deleted the rows with that text. Once the lists were folded, such a row came back and was released.

**Cause.** A folded list had lost the order of its erasures, so the earlier redaction counted as having written the value since. We had taken that for harmless, since we thought only of two redactions.

**Fix.** Folding keeps two sections in their order if one sets a column that the other names, and only a later section excuses a value.

**Options that lost.** Never folding redactions would let daily ones fill the ledger.

**Cost.** Erasures that set and select one column in turn keep a section each. A list that 0.9.0 has folded goes by the first erasure of each shape.

**Test.** `ExactListsTest#aFoldedListKnowsARowThatWasRedactedAndThenDeleted`.
