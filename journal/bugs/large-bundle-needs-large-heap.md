# Nothing said that a large bundle needs a large heap

**Found by** the tester of backups and restores (a model).

**How it showed.** On a heap of 1300 MB, a bundle of 179 MB was restored, and one of 216 MB was refused. The operator learnt that only when the ledger was gone.

**Cause.** A restore is one entry of the ledger, and the service holds it about seven times over.

**Fix.** `bundle` names the heap, at ten times the size, once that is above 512 MiB. The command and the leader refuse at once with under seven times the size. The need itself stays: restoring shard by shard would leave half a job after a crash.

**Cost.** None.

**Test.** `SealedExportTest`
