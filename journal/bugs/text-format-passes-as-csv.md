# COPY's text format passed as CSV

**Found by** a tester (a model), on the real programs.

**How it showed.** An export in that format was converted as CSV with tabs, so that the archive kept the escapes as data. It was VERIFIED and released.

**Cause.** The format parses as CSV as long as no value holds a quote.

**Fix.** The reader refuses a source file that has tabs, has no header or has `\N` for NULL, quotes nothing, and whose backslashes all begin escapes, of which there is at least one. The fault is deferred, so audits still compare such rows.

**What cannot be closed.** The bytes `C:\temp` are a path in CSV, and a tab in the text format. So real CSV of that very shape is refused too, and its message gives two cures. A text export with a header and without any NULL is taken for CSV, since refusing that shape would stop ordinary files with tabs.

**Test.** `CsvReaderTest.theTextFormatOfCopyIsNotTakenForCsv`.
