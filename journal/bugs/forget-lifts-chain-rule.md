# `forget` lifted the protection that a certificate had given

**Found by** a reading of the code (a model).

**How it showed.** A source was deleted on its certificate, the job was forgotten, and a second job released the archive without a column.

**Cause.** The permits lay in the job, and went with it.

**Fix.** The ledger keeps them, and the work store keeps their lists of archive files. That archive is still known by its folder or by any file's bytes.

**Wrong turns.** To refuse `forget` once the source is gone would miss an operator who forgets first, and would keep every trial job for good. To heed a vanished archive would let a deleted trial stop the real job, with no job left to verify.

**Still open.** If the forgotten job's archive is also moved and has every file rewritten, nothing recognises it. And `forget` still takes the certificate back, so that the source's files may count as an archive: that is the only way out of a job with swapped sides.

**Cost.** Those lists stay for good, though `forget` removes the rest of the manifests.

**Test.** `OnlyCopiesTest.aCertifiedArchiveKeepsItsColumnsAfterItsJobIsForgotten`, beside `butAForgottenTrialStopsNeitherTheRealJobNorTheOtherDirection`
