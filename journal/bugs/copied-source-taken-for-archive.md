# A copied source is taken for its archive

**Found by** the second tester of the deletion gate (a model).

**How it showed.** The first archive was a byte copy, and one of two shards was released. A second job on the same source, with a column left out, was refused. 0.5.0 allowed it.

**Cause.** `OnlyCopies.findByContent` exempts only the source pages of one clearance.

**Fix.** Open. Exempting the pages of all of that job's clearances was weighed and dropped: a job that is edited to read its own moved archive would exempt itself.

**Cost.** None.

**Test.** None yet.
