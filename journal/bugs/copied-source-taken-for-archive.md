# A copied source was taken for its archive

**Found by** the second tester of the deletion gate (a model).

**How it showed.** The first archive was a byte copy, and one of two shards was released. A second job on the same source, with a column left out, was refused. 0.5.0 allowed it.

**Cause.** Only the source pages of one clearance were exempt from the search by content.

**Fix.** The sources that the earlier job has compared on the same terms are exempt. So is any source under the same path, while a listing shows the earlier archive whole.

**Wrong turns.** To exempt all of that job's sources would exempt its own moved archive, once the job is edited to read it without a column.

**Cost.** One listing of that archive.

**Test.** `OnlyCopiesTest.aSourceThatWasCopiedIntoItsArchiveIsNoArchive`
