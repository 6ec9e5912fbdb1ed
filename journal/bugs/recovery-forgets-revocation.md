# A recovery from empty disks let a revoked operator back in

**Found by** a tester (a model), on three control nodes.

**How it showed.** All control machines were lost, and rebuilt with the credential folders that they were first given. After the recovery and a restore, the revoked operator's `retire` was recorded. The work store had a notice of her revocation all along.

**Cause.** Anybody who writes to the work store could plant a notice, so one counted only until the ledger had caught up. After a recovery, a ledger that has caught up may still lack the revocation.

**Fix.** In any epoch but the first, a node refuses each noticed name for as long as its notice is there. It still records none, so a planted notice voids no verdict, and deleting it ends the refusal.

| Option | Why it lost |
|---|---|
| Record the notices at the recovery | A planted notice would revoke a name for good, and a worker's would void every verdict. |
| Demand a voucher at each recovery | The authority may be far away when it is needed most, and this needs no operator. |

**What remains.** If the work store is lost too, only the current `revoked` file keeps such a name out.

**Test.** `BlankNodeTest.aRecoveryFromNothingLetsNoRevokedCallerBackIn`, which failed before.
