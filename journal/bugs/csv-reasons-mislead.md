# Three reasons for refusing CSV quoted a row, or gave advice that could not work

**Found by** a tester of CSV (a model).

**How it showed.** With only optional columns, a first row was quoted as unknown columns. For parts of which only the first has a header, two reasons advised each other's setting. For a field that a source's folder repeats, the reason advised `csv.fields`, which changes nothing there.

**Cause.** The test for a header counted only required columns, and found none lacking. The advice knew of neither case.

**Fix.** Without required columns, the optional ones count. The reasons name an export without headers, and `uncompared: [name=]`.

**Test.** `CsvJobsTest.aFirstRowIsNotQuotedEvenIfEveryColumnIsOptional` and `theAdviceOnAFolderThatRepeatsAFieldWorks`.
