# A file that came and went fails an audit

**Found by** the tester who checks the record (a model).

**How it showed.** A file was added to an unreleased source, a listing saw it, and it was removed. Every file of the last VERIFIED was there, but `audit` exited with 3 and `unaccounted` until the next `verify`.

**Cause.** `AuditRule` holds the count of files against the most that any listing has seen. After a rollback of the state, such a file may have been a wave that was released and deleted.

**Fix.** None was tried; it is a known issue. The refusal is safe, and `verify` ends it.

**Cost.** None.

**Test.** None.
