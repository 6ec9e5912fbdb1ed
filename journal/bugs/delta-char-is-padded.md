# Spark padded the texts of a released CHAR column

**Found by** a tester of 0.7.0's tables (a model).

**How it showed.** delta-rs stored short texts in a `CHAR(n)` column. They equalled the source's, but Spark pads them when it reads.

**Cause.** A Delta field's metadata was ignored.

**Fix.** `FieldMetadata` finds the length, also inside nested types, and a shorter text is refused.

**Cost.** Such a file is refused until it is written anew, or the job rules the engine out.

**Test.** `DeltaReadingsTest.aFieldsDeclarationIsHeldToItsRows`.
