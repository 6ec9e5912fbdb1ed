# The release of a mirror moved another job's home

**Found by** a tester (a model).

**How it showed.** A second job migrated a mirror that had the path of the first one's archive, in another store. The first job's audits then read the new archive, and passed a loss in its own.

**Cause.** A release covers files, voids verdicts and moves homes by their paths.

**Fix.** `NamesakeRule` refuses a source that has the path of any home in another store. A new job hears that at once, and the gate tests it again.

**Options that lost.** To compare places in each of those steps would let a store's second name hide a last copy, which equal paths protect today.

**Cost.** Such a mirror cannot be released in the same ledger under that path. A migration that reaches the old archive under another name has to give both under `at`.

**Test.** `KnownDamageTest.aMirrorUnderTheArchivesPathIsNotMigratedInItsPlace`.
