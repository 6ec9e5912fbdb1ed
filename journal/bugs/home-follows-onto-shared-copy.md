# Owed rows moved onto the copy that another job owed

**Found by** a tester (a model). No release had it.

**How it showed.** Under `unique: false`, two jobs each owed an equal row in an archive of its own. One job was then pointed at the other's archive, which had one copy, and its audit passed. There were four ways.

| Way | Cause |
|---|---|
| `verify --moved`, although it was refused | Another fix had just let homes follow every refusal as `unaccounted`. An existing test failed from then on. |
| `erase --gone` for another row | A home follows an accepted archive, which was new too, and did not ask `SharedCopyRule`. |
| A narrower range after a certificate | The rule went by the job's present range, and not by that of the owed rows. |
| `unique: true` after a certificate, beside a job with unique keys | The rule went by the job's present setting. This one was found by reading. |

**Fix.** Both places ask the rule before a home follows. The rule holds an obligation that has another range or shard rule than its job against all others in that archive, and one that arose under `unique: false` binds its own job too.

**Test.** `SharedCopiesTest.equalRowsPassInTwoArchivesWhichCannotThenBecomeOne`, `anAcceptedLossMovesNoRowOntoAnotherJobsCopy` and `norDoesAnEditOfTheJob`.
