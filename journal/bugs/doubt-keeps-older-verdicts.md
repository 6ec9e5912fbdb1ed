# A verdict from before a doubt accounted for its shard for good

**Found by** the tester of the operator's tools (a model).

**How it showed.** A shard was VERIFIED, and released from a later export in a ledger that this one lacks. That ledger's bundle was refused, or the cluster came back on old disks without marks. The archive lost
the shard, and `audit` exited with 0.

**Cause.** A doubt voids nothing, so it records the verdicts that stand as accounted for. They stayed so once they were void.

**Fix.** In a restored or doubted ledger, an audit passes over a shard without a release only while it is VERIFIED. Its archive then has the very files of that verdict, as a new `verify` would show too.

**Option that lost.** Clearing that record at a doubt changes the effect of a replayed command, and so needs a new ledger format. That would tell the two kinds of verdict apart.

**Cost.** After a restore, each change of the archive makes an audit of all shards exit with 3 until the unreleased shards are verified again.

**Open.** An audit of another place does not list the job's own archive, so a verdict that nothing has voided yet still counts there.

**Test.** `CertifiedRowsTest#aVerdictFromBeforeADoubtAccountsForItsShardOnlyWhileItStands`. `norDoesItInAnAuditElsewhere` and `aVerdictSinceARestoreOutlastsACompaction` are expected to fail.
