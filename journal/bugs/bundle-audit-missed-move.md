# The audit of a bundle passed on an abandoned copy

**Found by** a tester (a model).

**How it showed.** A job followed its archive with `verify --moved`, and the new archive lost a file. The latest bundle's audit read the old folder, and passed.

**Cause.** Only obligations and acts were links, so no checkpoint showed the bundle to be out of date, and nothing asked for a new one.

**Fix.** An edit of the archive's path or store is a link, and so is each move of a home. A `verify` that has added a link asks for a new bundle. See [the design](../one-entry-and-one-link.md).

**Cost.** After a move, the same account's audit of an earlier bundle exits with 3, even with a job file that names the new path.

**Test.** `RolledBackStateTest.aBundleFromBeforeAMovePassesNoAuditOfTheAbandonedCopy`.
