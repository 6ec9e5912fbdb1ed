# A gateway to another job's released files passed under `separate-copy`

**Found by** the developer of the test of times (a model).

**How it showed.** One job had released a folder. A second job took the first one's archive as its source, and a gateway to that folder as its archive. Its release left no copy that was not cleared for deletion.

**Cause.** The assumption switched the search for twins of cleared files off, and times were compared only with the job's own source.

**Fix.** Under the assumption that search still runs, and counts the twins that have their originals' times. It leaves out sources that are known to be deleted. Audits do not apply it, since a copy with such times could then pass none.

**Cost.** A pass over the manifests of other cleared sources, only where one side is a folder and the other a bucket outside Amazon.

**Test.** `ServedFolderTest.norIsItOnTheOperatorsWordIfItShowsTheirTimes`
