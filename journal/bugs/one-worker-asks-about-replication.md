# One worker alone asked another job's store about replication

**Found by** reading the code, after [the gate began to read replication rules](../keys-and-replicas.md#replication). No version had the bug.

**How it showed.** This job's folders were on Amazon, and another job's were behind an endpoint that may lead to two stores. One worker's word that no rule joins them was enough.

**Cause.** Of each pair of folders, only this job's own decided whether a second worker must ask. But an older copy of either can hide the danger: of the source by its rules, and of the archive by being empty.

**Fix.** Both folders decide. That also covers the direction which nobody had reported, from this job's source to another job's home. A record's settings cannot be edited, so `one-store` counts if any job says it of that store.

**Later.** [Another fix](emptied-source-not-asked.md) has ended this: a source that its own job last listed as empty was not asked about, or a store that was shut down after the deletion would stop gates for good. The timer's listing is one worker's.

**Test.** `SecondWorkerTest.alsoWhereOnlyAnotherJobsFolderIsInDoubt`.
