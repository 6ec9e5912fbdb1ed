# A file was printed although `skip` named it

**Found by** the tester of the deletion gate (a model).

**How it showed.** After a release, the job skipped one of its files. The shard was VERIFIED, and the file was printed again.

**Cause.** The released manifest stood in for the source, whatever the source's settings.

**Fix.** Released files that are still there are read under today's settings, so a skipped one with rows refuses the shard. The list of a half-deleted source leaves out what `skip` names, too.

**Wrong turns.** To treat other settings as another export would refuse finished waves whenever a later wave needs a `skip`.

**Cost.** None.

**Test.** `EditedExportTest#aReleasedFileWithRowsCannotBeSkipped`, `#norIsItPrintedInTheMiddleOfADeletion`
