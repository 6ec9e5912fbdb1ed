# Checkpoints miss a ledger at another place, and a lost void after further writes

Session 1. **Found by** a tester (a model).

**Another place.** An account released a top-up, and then lost its state and the top-up's archive file. It opened the backup under another path, or restored an outdated bundle there, and `audit` exited with 0. At the old path it exited with 3.
Checkpoints are filed by path or by cluster, so that a drill on a copy cannot stop the original. `restore` now searches all of them, and warns of a bundle that lacks what the account has seen.

**Further writes.** An account saw a MISMATCH on a cluster, which was then rolled back with its work store. Another account verified four jobs, and `status` told the first one VERIFIED. `certificate` listed the archive and refused, but it would miss damage that leaves a file's version alone.
Verdicts have no links, and the count of entries had passed the checkpoint's.

**Still open.** A place that is new to the account could adopt the other places' checkpoints that are ahead of it. Every copy of one state would then be refused for what another copy did, as would the tests that share a stored state, so it needs a way to declare a drill.
A lost void needs an id for each term of leadership. Raising the alarm for a ledger with fewer recoveries than the checkpoint would catch some, but one command on a cluster's clone would then void the original's verdicts.

**Test.** `RolledBackStateTest#aBackupAtAnotherPathPassesNoAuditEither` and `LineageTest#soDoesOneAfterWhichOthersHaveWritten` are expected to fail.
