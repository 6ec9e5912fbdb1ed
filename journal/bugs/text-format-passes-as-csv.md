# COPY's text format passed as CSV

**Found by** a tester (a model), on the real programs.

**How it showed.** An export in that format was converted as CSV with tabs, so that the archive kept the escapes as data. It was VERIFIED and released.

**Cause.** The format parses as CSV as long as no value holds a quote.

**Fix.** The reader refuses a source file that has tabs, has no header or has `\N` for NULL, has no field that needs its quotes, and whose backslashes all begin escapes, of which there is at least one.

**The first fix did nothing in `verify`,** as a new tester (a model) showed. It returned a deferred fault, and only an archive's are ever read. My test had asked only the reader, and the find's script was content with the message of `plan`. The fault is thrown now, and a test goes through `verify`. That tester also hid the format behind one value in quotation marks, so a quoted field counts as CSV only if it needs its quotes.

**What cannot be closed.** The bytes `C:\temp` are a path in CSV, and a tab in the text format. So real CSV of that very shape is refused too, and its message gives two cures. A text export with a header and without any NULL is taken for CSV, since refusing that shape would stop ordinary files with tabs.

**Test.** `CsvReaderTest.theTextFormatOfCopyIsNotTakenForCsv` and `CsvJobsTest.anExportInTheTextFormatOfCopyIsNotVerified`.
