# An archive under once released names stops other tables' gates (open)

**Found by** the tester of the gate's new rule (a model).

**How it showed.** A migrated archive was renamed to its old path, where its job verified and audited. Every other table's gate refused.

**Cause.** A proof leaves out covered files by their paths alone.

**Fix.** None yet. It came with [the gate's new rule](../no-guess-at-the-gate.md), which stays because the old one lost columns. `--waive` is the way out. Comparing versions too needs care, since a saved list deletes by path.

**Cost.** A waiver for each verdict of every other table.

**Test.** `DisguisedArchiveTest.norDoesAnArchiveThatHasMovedBackToAReleasedPath` is expected to fail.
