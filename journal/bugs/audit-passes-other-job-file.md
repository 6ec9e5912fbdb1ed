# An audit at the kept location ignored the rest of the job file

**Found by** the tester of the operator's tools (a model).

**How it showed.** A job file of the next range, under the same name, audited as VERIFIED. An optional column that was added as the
refusal advised had no effect.

**Cause.** Whenever path and profile agreed, the kept job was audited in the file's place.

**Fix.** The kept job answers only for a file that says no more than it does. Any other file is read as it says, or refused if its
terms differ from a release's.

**Cost.** Such an audit records nothing.

**Test.** `AuditResultTest.aJobFileWithOtherTermsIsRefusedWhereverTheArchiveLies`, and `anOptionalColumnThatOnlyTheJobFileHasIsRead`.
