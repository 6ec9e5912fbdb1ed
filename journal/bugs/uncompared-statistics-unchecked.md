# False statistics of an uncompared column hid compared rows

**Found by** a reader of the journal (a model).

**How it showed.** A table's log gave a maximum below a value of an uncompared column. The table passed, although a filter on that column skips the whole file.

**Cause.** Only the job's columns were bound, so claims about any other were dropped.

**Fix.** A file's details now hold the claims about its uncompared columns and fields, and a first read decodes those and checks them. Any fault there is a `read-back`, so audits still compare the rows. A column without a claim in a file is left out of that file's details, so adding one voids nothing.

**What remained.** [Variants and the fields beside them](variant-claims-unchecked.md), and [Parquet's own statistics](uncompared-parquet-statistics.md), were fixed later.

**Cost.** Uncompared columns with statistics are decoded, from bytes that were fetched anyway. Dropping or renaming one makes `verify` read its files again. That was not timed.

**Test.** `DeltaReadingsTest.theStatisticsOfAnUncomparedColumnAreHeldToItsRows` and `soAreThoseOfAnUncomparedField`, and `IcebergTrapsTest.theBoundsOfAnUncomparedColumnAreHeldToItsRows`
