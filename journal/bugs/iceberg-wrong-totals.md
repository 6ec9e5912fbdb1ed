# Wrong totals in a summary refused a sound table

**Found by** a model that read the code.

**How it showed.** A snapshot whose summary counted too few files or rows was refused as damaged. We made one by hand.

**Cause.** The totals had to be exact, to expose a manifest list that is cut at a block's end.

**Fix.** Only a list that has less than the summary is refused, since no cut gives more. A summary that counts too much still looks like a cut.

**Cost.** None.

**Test.** `IcebergTrapsTest.totalsThatAreTooLowShowNoCut`.
