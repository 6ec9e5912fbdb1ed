# Spark read a default where the source had NULL

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** A column with `DEFAULT 5` was merged into a Delta table. Older files lacked it, and passed as NULL. Spark read 5.

**Cause.** A Delta field's metadata was ignored.

**Fix.** A file that lacks a field with `EXISTS_DEFAULT` is refused. So is any unknown key under the engines' own prefixes.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `DeltaReadingsTest.aFieldsDeclarationIsHeldToItsRows`.
