# Rot in a migrated archive stopped no gate

**Found by** a tester (a model).

**How it showed.** One job migrated another's archive, and its own obligations were retired. An audit of the first job found a file rotten, and a third job then released the row's last sound copy.

**Cause.** The gate asked only the job that owed the rows for doubts. That job had none, since its audit ran as a temporary copy, and findings were handed only to the jobs that named the folder.

**Fix.** `KnownDamage` looks up the doubts, failed audits and missed rows of every job whose archive [may share files](../one-archive.md) with the home. An audit that follows a move records its obligations' states, also for the shards that it was not asked about. `forget` refuses a job while only it knows of such damage.

**Options that lost.** To hand the doubt to the owing job would leave it there for good, since no run of that job reads the new archive.

**Cost.** After any doubt about that archive, gates read the migrated rows until their own job passes a whole audit. That audit's report says which doubts it has answered.

**Test.** `KnownDamageTest.rotThatAnAuditHasReadInMigratedRowsStopsAnotherJobsGate`, `soDoesRotThatOnlyTheMigratingJobHasRead` and `aJobIsNotForgottenWhileOnlyItKnowsOfTheDamage`. `soundMigratedRowsAreNotReadByAGate` and `anAuditOfMigratedRowsAnswersAnEarlierDoubt` count the reads.
