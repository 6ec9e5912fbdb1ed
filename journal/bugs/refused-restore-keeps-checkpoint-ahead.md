# Restoring the latest bundle did not end the refusal that asked for it

**Found by** a tester (a model). This was during the work on 0.9.0.

**How it showed.** A ledger lost a release, and another account released other rows of that shard. The first account was told to restore the latest bundle. That restore exited with 2 for the conflict, and every gate and audit went on asking for it.

**Cause.** A conflicting restore adds the bundle's obligations and then throws, and the chains were updated only after a command that returned.

**Fix.** They are updated after every command. A refused restore joins the bundle's chain only if the job then has all of the bundle's obligations and acts.

**Test.** `RolledBackStateTest#aLostReleaseStillCountsOnceItIsRestoredBesideOneOfOtherRows`.
