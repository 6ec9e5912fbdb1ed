# A recovery from empty disks waits for every node (open)

**Found by** a model, as a tester of recoveries and upgrades, with `recovery_of_empty_majority_never_opens`.

**How it showed.** All disks were lost. Two of three nodes ran, one with `--recover`, and waited for the third, as their message said.

**Cause.** Nodes join a new epoch on its founder's word that nothing is written yet. With an empty log that word is withheld, so they meet as a new cluster does.

**Fix.** None. By argument, giving that word is unsafe: with an empty log, the others can commit without the founder, which would then admit one that has lost its disk. The manual now says to run every node in this case.

**Test.** `RecoveryFromNothingTest.aMajorityIsEnough` is expected to fail.
