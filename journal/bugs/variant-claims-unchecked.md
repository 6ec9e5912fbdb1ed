# Iceberg's claims about a variant, and beside it, were unchecked

**Found by** the fixer of [uncompared statistics](uncompared-statistics-unchecked.md) (a model).

**How it showed.** Spark hands `IS NULL` and `IS NOT NULL` on a variant to Iceberg, also as part of any `variant_get`, and Iceberg skips files by the count of NULLs. A false count passed, and so did false bounds of a plain field in the same struct.

**Cause.** A column with a variant anywhere in it was left unread.

**Fix.** A variant stands as a struct of its one part `metadata`, which is there exactly if it is not NULL. The refusal of variants no longer applies to a look at uncompared columns. Spark 4.1 hands over no other filter on a variant, Iceberg 1.12 wrote no bounds for a shredded one, and Spark cannot create a geometry by default.

**Test.** `IcebergTrapsTest.soAreTheNullsOfAVariantAndTheBoundsBesideIt` and `DeltaReadingsTest.soAreThoseOfAFieldBesideAVariant`
