# `check` passed although a table held an accepted loss's last copy

**Found by** a developer (a model), by reading.

**How it showed.** The export's files were deleted, the archive lost rows, and the loss was accepted. `release` refused, but `check` passed.

**Cause.** Only a release reads the table beside an export, and a table that was not read counted as empty.

**Fix.** For `check`, such a table counted as holding the released rows, and [now it is read](late-row-lets-check-pass.md). `certificate` still passes, since the release needs it, and it says itself that only `check` tells whether it holds.

**Test.** `LossBesideTableTest`
