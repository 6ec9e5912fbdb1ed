# An audit passed an archive that had become part of a table

**Found by** a tester of plain files and stores (a model).

**How it showed.** A folder above the archive was converted to Delta, and a DELETE removed a tenant. The file stayed until the next VACUUM, and the audit passed with `table-format` as a mere remark.

**Cause.** An audit made every objection but `sides-overlap` a remark.

**Fix.** `table-format` refuses an audit too. `read-back` and `path-hidden` stay remarks, since those rows are there and no table has dropped them.

**Cost.** Such a job must describe its archive as a table before it audits again.

**Test.** `FindingsTest.noAuditPassesAnArchiveThatHasBecomePartOfATable`.
