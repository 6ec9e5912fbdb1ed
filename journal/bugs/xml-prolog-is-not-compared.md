# An xml value's declaration was not compared

**Found by** a tester (a model).

**How it showed.** An archive without the declaration passed, and an exact one did not.

**Cause.** PostgreSQL drops the declaration when it prints xml. It does so in the binary form too, so the script's checksum missed it as well.

**Fix.** The value is cast to text, and that text also enters the checksum.

**Cost.** The slices of a table with xml have other checksums than in 0.7.0. A composite with xml can be a `struct`, but no `string`.

**Test.** `PostgresTest#aChangeOfNothingButAnXmlDeclarationStopsTheScript`, `StoredValuesPropertyTest#storedValuesThatDifferNeverCompareEqual`
