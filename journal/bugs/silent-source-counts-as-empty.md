# A source that did not answer counted as empty

**Found by** reading. [An earlier fix](emptied-source-not-asked.md) had left it among the manual's limits. No release had the search for replication.

**How it showed.** A job's released source was last listed as empty, but had files, whose deletion a rule would carry to another job's archive. While the source's store was down, that job's gate passed.
It also passed if the source denied both its listing and its rules, unless one of 16 archive files said that it was a replica.

**Cause.** A store that was shut down must not stop gates for good, and it looks like one that is down for a while. So the gate guessed.

| Option | Outcome |
|---|---|
| Exit with 3, as in any outage | Nothing would end that once the store is gone, since a cleared source stays cleared even after `retire`. |
| Record at the release that no rule existed | A rule can be added later, and the other archive may not be known yet. |
| **Refuse until the source answers, or the operator waives** | Chosen. Only the operator knows which it is, and the signed waiver names the source's obligations. |

**Fix.** The gate refuses with `archive-expires`, and names the source. A bucket that no longer exists still counts as empty, since its store says so.

**Cost.** After a source's store is shut down, each later verdict needs `--waive`, but only if the archive has files under that source's prefix.

**Test.** `KeysAndReplicasTest.soDoesASourceThatWasListedAsEmptyAndHasFilesOrDoesNotAnswer`.
