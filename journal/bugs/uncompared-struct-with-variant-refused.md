# An uncompared struct with a variant refused its table

**Found by** a model, as the tester of a fix (`uncompared_struct_with_variant_refused`).

**How it showed.** A sound Delta table was refused because a struct that nobody compared had a variant field.

**Cause.** [The check of uncompared statistics](uncompared-statistics-unchecked.md) tried to decode the struct's other fields.

**Fix.** A column with a variant is not decoded.

**Test.** `DeltaReadingsTest.anUncomparedStructWithAVariantIsNotRead`
