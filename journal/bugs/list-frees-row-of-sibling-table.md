# An erasure's list freed a late row of a sibling table

**Found by** a tester (a model), before any release had lists. This was during the work on 0.9.0.

**What happened.** `erase --jobs a,b` named two tables with the same key columns. A row then arrived in `b` whose key and tenant equalled those of a listed row of `a`. It was released, and then lost, and the audit passed.
Once the erasure had closed, the same sound top-up was refused as an erased row. Tables with counters for keys share nearly all of them.

**Cause.** Each job lists its own rows into a section of the one list, but every job with those key columns applied every section. A section has to serve other jobs, since a list follows its rows into a migration.

**Fix.** A section records the names and folders of the erasure's jobs that have another archive, and does not apply to those. The folder covers the temporary job of a bundle's audit, and the name a sibling that moves.
A job can now keep an erasure of which no section applies to it, so a repeat counts any row that it finds there as a further one.

The first form also left out a job whose folder lay above the sibling's. A bundle's audit of such a folder then applied no section, and failed a half-done erasure.
Only a folder within the sibling's is left out now. An archive that is merged into that very folder can still meet this refusal.

A list for each job lost, because a job that cannot read its files, or whose archive has been released into another, needs the rows that another job has listed. `ErasedListTest` has the cases.
