# An import of `null` was answered with 500

**Found by** a tester (a model), as a lead.

**Cause.** Jackson reads the text `null` as no object, and `JobExport` used the result.

**Fix.** It is refused as no export of a job, with 400.

**Cost.** None.

**Test.** `MalformedImportTest`.
