# An archive under once released names stops other tables' gates

**Found by** the tester of the gate's new rule (a model).

**How it showed.** A migrated archive was renamed to its old path, where its job verified and audited. Every other table's gate refused.

**Cause.** A proof leaves out covered files by their paths alone.

**Fix.** The refusal stays, since it is right: a saved list deletes by path, and the archive's own gate refuses such a file for the same reason. My first guess, to compare versions too, would have let a last copy go while that list could still be run. The message was at fault, because it advised only the `verify` that had just passed. It now says that released names do not count.

**Cost.** The operator renames those files, or the folder, once.

**Test.** `DisguisedArchiveTest.anArchiveThatHasMovedBackToAReleasedPathCountsOnceItsFilesHaveOtherNames` replaces the expected failure, and runs that way out.
