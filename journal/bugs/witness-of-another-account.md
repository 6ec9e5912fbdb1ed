# The witness missed a rollback of another account's commands

**Found by** a review of the rollback witness (a model).

**How it showed.** One account verified, and another released. The state's file system went back to between the two, and the first account saw nothing wrong.

**Cause.** Each account wrote and read only the witness in its own home folder. One account under `sudo` or `cron` can have two of those.

**Fix.** The state lists the folders of its witnesses. A command writes to all that it can reach, since the rollback may take its own folder off the list. It also reads the lengths in all, for an account that is new to the state.

**What cannot be closed.** If the lost commands ran where they could write nothing that the next command reads, other than the state, then every byte that it reads is as it was before them. Such commands therefore [permit no deletion](release-without-its-witness.md).

**Cost.** Two flushes for each commit and each further account, of which eight are kept.

**Test.** `SharedWitnessTest`.
