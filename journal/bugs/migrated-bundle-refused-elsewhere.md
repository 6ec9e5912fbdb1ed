# The bundle of a migrated job was refused on another machine

**Found by** a tester (a model).

**How it showed.** The audit exited with 3, because the new archive "belongs at" the first machine.

**Cause.** An audit that follows a migration turned the home's place into `at`, also for a bundle.

**Fix.** A bundle's audit reads the new home wherever its caller finds it, as it does any other archive. A ledger that is restored on another machine still holds migrated rows to their former place.

**Cost.** None.

**Test.** `RestoredMovesTest.theBundleOfMigratedRowsIsAuditedOnAnotherMachine`.
