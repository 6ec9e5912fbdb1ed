# The witness missed a rollback to an earlier version at an earlier path

**Found by** a review of the rollback witness (a model).

**How it showed.** A state of 0.5.0 was moved, upgraded and used for a release. Its file system then went back to before the move, and no command noticed.

**Cause.** The witness knew a state by its branch and by its path. The old state had no branch, and lay at a path that 0.6.0 had never seen.

**Fix.** The witness also remembers the inode and time of creation of the state's lock file, which a move and a snapshot keep. A state with that identity and deployment, but without a branch, has gone back.
The deployment alone would not do: whoever had tried the upgrade on a copy would find the original's verdicts void.

**Cost.** One more small file for each state.

**Test.** `SharedWitnessTest.soIsAReturnToAnEarlierVersionAndPath`.
