# A migration took over another table's list of erased rows

**Found by** the random operator, at seed 810280, as a wrong count of the rows left to erase. Two more steps made it pass a loss.

**How it showed.** One erasure named two tables in two folders, which shared keys. One table was migrated while the erasure was open. The new job's audit then passed the loss of a row
that only the other table had listed. That row matched the selection, but had been absent when `erase` looked. The old job's audit still failed.

**Cause.** Each archive has its own section of the list. A section was ruled out by the name or the folder of the job that read it, and the new job had neither, so both applied.
An audit that followed the old job to its new home counted wrongly for the same reason.

**Fix.** Each job's copy of such a list names its *origins*, the erasure's jobs whose rows lie in its archive. A release that moves homes passes them on (`InheritedLists`).

| Option | Why it lost |
|---|---|
| Go by the new job's source folder | It fails at the second migration, and drops the first list when a later wave reads the other folder. |
| Refuse the migration | The manual promises that an erasure follows it. |
| Give each job only its own indexes | Restores, folding and the jobs that share a folder all assume equal lists. |

The ledger passes origins on only in lists that name their jobs, so earlier entries keep their effect. Only unreleased builds wrote such lists without them.

**Test.** `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
