# The leads about erasures

Each entry that the journal of 0.7.0 admitted, or that was seen once or suspected from reading, and what became of it.

| Entry | Outcome |
|---|---|
| Acceptances of unreleased builds list no unproved obligations | Not run. No release has written one. |
| A bundle from before a `withdraw` misses it | Open, as a bundle knows nothing later: `CertifiedRowsTest.norDoesABundleFromBeforeTheCheck`. [A restore no longer undoes the withdrawal.](bugs/restore-misses-withdrawn-erasure.md) |
| The signed `rows` of `--gone` misses altered or replaced rows | No bug, by reading: the record calls it a lower bound, and two sums do not say how many rows differ. |
| A job restored alone closes a shared erasure | [Fixed](bugs/restored-job-closes-shared-erasure.md) |
| Two tables that migrate into sibling folders | [Fixed](bugs/sibling-tables-share-erasure.md) |
| Advice lacks `--reason` | [Fixed](bugs/advice-cannot-be-run.md) |
| Without its values, a half-done erasure fails audits | Stays, since nothing tells that from a loss. `ErasureTest.anErasureWhoseSelectorIsLostCanBeAnnouncedAgain` runs the way out. |
| Restored rows need `--waive` | [Fixed after a top-up.](bugs/restored-rows-need-waiver-after-top-up.md) After other erasures or beside unreleased late rows it was not attempted. |
| Over 268 million rows have no pick by keys | A stated limit, whose way out is a top-up. Not attempted. |
| After an erasure, every `missing` and `altered` key is to be kept | Stays, since the selected values are deleted on purpose. |
| A job that nobody audits holds an erasure open | Stays, since only a look at its files shows that its rows are gone. `audit --all` closes it. |
| A loss before the first audit | [It can be accepted by tenant](bugs/loss-before-first-audit.md) where folders tell them apart. The audit still names files, and no tenant. |
| The test of an erasure that stays open in a copy was removed | Stays: a copy owes its rows until the erasure is repeated there, as the manual says. |
| A waiver for no obligation freed a last copy | [Fixed](bugs/waiver-covers-later-obligations.md) |
| A wipe beside a half-deleted release and a late row | [Reproduced, and open](bugs/half-deleted-source-closes-erasure.md) |
| Lines above the header of `--match` are dropped | [Fixed](reading-csv-exactly.md) |
| `keptUntil: []` and `dryRun: null` | [Fixed](bugs/blank-value-widens-an-act.md) |
| An older list lacks the warning about erased keys | Fixed: `ErasedKeysTest.norIfTheListIsOlderThanTheErasure` |
| Sharing jobs with other `defaults` get wrong counts | [Each job now reads with its own.](bugs/erasure-reads-other-job-in-own-unit.md) Not run again. |
| `erase --before` refuses a date that `range` takes | Not run, and not changed. The job file adds a time to a bare date, so give `--before` a whole timestamp. |
| A compaction misleads `erase` or `--gone` | [Fixed](bugs/compaction-misleads-erase.md) |
| An audit's record has no fence | [Fixed](bugs/audit-record-misses-withdrawal.md) for the job's own audit. A detached one goes by the erasures of its start. |
| A recovery leaves an erasure's values | [Fixed](bugs/forgotten-erasure-keeps-values.md) |
| An empty mount point that hides only an erasure's rows closes it | Not for a mount that was there at the first `verify`, since the pinned place names it: `ErasureDuringCompactionTest.aMountThatHoldsOnlyTheSelectedRowsIsMissedByItsPlace`, with a stand-in for the mount table. A mount behind a file server is invisible, and looks exactly like the deletion. The erasure then closes and cannot be withdrawn, and audits fail once its rows are back, until they are deleted or accepted. |
| An erasure waits for an overlapping one whose rows were accepted anew | A cost of [going by digests](bugs/late-row-hides-begun-erasure.md), and open: `RandomOperatorMovesTest.anErasureClosesBesideOneThatHasNoLongerBegun`. Going by counts again would bring that false pass back. Both close once the earlier one is carried out. |
