# Late rows that were archived twice passed on their own earlier verdict

**Found by** a tester (a model).

**How it showed.** Under `unique: false`, a top-up was VERIFIED but not released. The archiver then wrote its file again, and 7 archive rows were VERIFIED and released against 5.
The tests then showed the same with a table as the source, with an export that was written again, after a withdrawn certificate, and for a first export that had only a certificate.

It cannot hide a missing row. The wrong base held every owed row and more, so the archive always had the owed rows and the late ones. The surplus then became owed, and later twins needed copies beyond it.

**Cause.** A top-up's base could be any record in an obligation's lineage. An unreleased verdict is one, yet its source files still counted as late, so their rows counted twice. A certificate's files count as later ones too.
With a unique key, the search for repeated keys catches both.

**Fix.** Where keys repeat, a base holds only rows that have passed a gate, or what erasures and acceptances have left of those (`SecondCopyRule.admitsBesideLateRows`).
If a certificate or check covers some of the later files, the archive less the uncovered files must be such a record too (`TopUpStage.countingFilesOnce`).

**Options that lost.** Refusing only a base whose files are still there was the first plan. But an export that is written again has new versions, and would pass beside a doubled archive.
Nothing tells that from an export that somebody deleted without leave, and whose twins have arrived since.

**Cost.** Whoever deletes a verified export without a certificate must put it back, or accept the archive with `erase --gone`, before the next top-up.

**Test.** `RepeatingKeysTest.lateRowsThatAreArchivedTwiceDoNotPassOnTheirOwnEarlierVerdict` and `aWholeExportThatIsArchivedTwiceIsNoTopUpOfItself`, and the test of the first name in `RepeatingKeysTablesTest`.
