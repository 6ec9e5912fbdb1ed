# `plan` said nothing of what would stop a script

**Found by** a tester (a model).

**How it showed.** `plan` passed a table with a cascading foreign key in silence, and `release --sql delete` then refused it.

**Cause.** Only a release with a script looked for side effects.

**Fix.** `plan` notes them all. It is a note and no problem, since a drop or a release without a script still passes.

**Test.** `PlannedTableTest.whatWouldStopAScriptIsNoted`.
