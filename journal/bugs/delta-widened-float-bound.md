# A widened float lay above its bound

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** After FLOAT became DOUBLE, Spark read the old bound 0.1 as a double, and skipped the file with 0.10000000149.

**Cause.** We read the bound both ways, and took the wider. A long text's bound got a similar allowance.

**Fix.** Both allowances are gone.

**Cost.** Such a file is refused until it is written anew.

**Test.** `DeltaReadingsTest.aWidenedFloatsBoundIsReadAsADouble`.
