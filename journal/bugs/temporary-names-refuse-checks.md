# An export that was copied in under temporary names stopped the checks of other shards

**Found by** the tester of the cluster's fixes (a model), as a bug that [another fix](flapping-worker-releases.md) had caused.

**How it showed.** While `rsync` or Hadoop wrote one shard's source, most checks of another shard ended with "the nodes keep listing this folder differently".

**Cause.** A temporary file of a source counts as data. One that lived only while a worker listed it looked like a file that an older copy had kept. It also failed the comparison if it fell into a part that was not named.

**Fix.** A source's listing may hold such a file, unless the file lies in a chunk that is taken for unchanged. Its own shard is then void or unverified anyway, and a source file too many puts no row at risk.
All parts are named, except in a first attempt with more than two witnesses.

**Cost.** Witnesses send the names of a whole range for one changed file.

**Test.** `WorkerViewsTest.anExportThatIsCopiedInUnderTemporaryNamesHoldsUpNoOtherShard`, and `ViewRuleTest.soMayAnyFileOfASourceThatIsNotTakenForUnchanged`.
