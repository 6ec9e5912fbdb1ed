# `init` drafted `string` for a `bytea` column of CSV

**Found by** a tester of CSV (a model).

**How it showed.** A column of hashes was drafted as `string`, `plan` passed, and `verify` found every row altered.

**Cause.** A sample holds each value as reports show it, with the backslash of `\x80` to `\xff` escaped. That text was then tried as a field. The only test had the bytes `\x00`.

**Fix.** `CsvReader.reads` turns the shown text back into the field.

**Test.** `CsvJobsTest.initFindsBytesOfAnyValue`.
