# Checkpoints miss a ledger at another place, and a lost void after further writes

**Found by** a tester (a model). This was during the work on 0.9.0.

**Another place.** An account released a top-up, and then lost its state and the top-up's archive file. It opened the backup under another path, or restored an outdated bundle there, and `audit` exited with 0. At the old path it exited with 3.
Checkpoints were filed by path or by cluster, so that a drill on a copy could not stop the original.

**Further writes.** An account saw a MISMATCH on a cluster, which was then rolled back with its work store. Another account verified four jobs, and `status` told the first one VERIFIED. `certificate` listed the archive and refused, but it would miss damage that leaves a file's version alone.
Verdicts had no links, and the count of entries had passed the checkpoint's.

**Fix.** Every ledger and bundle is held to the obligations and acts in all of the account's checkpoints, and a checkpoint names a link of a chain of all events. See [the design](../client-checkpoints.md#other-places-and-lost-voids).

**Test.** `RolledBackStateTest#aBackupAtAnotherPathPassesNoAuditEither` and the four after it, and `LineageTest#soDoesOneAfterWhichOthersHaveWritten`.
