# `forget` took the knowledge of rot away

**Found by** a tester (a model), in attacking [the fix for migrated rows](rot-in-migrated-archive.md).

**How it showed.** The migrating job's audit found a file rotten. That job was retired and forgotten, and a third job's gate then believed the unchanged versions.

**Cause.** Damage is looked up among the jobs that the ledger has now.

**Fix.** `Dependents` finds the other jobs' obligations that only this job's doubts, audits or scans speak against, and proves them by reading. If that fails, `forget` refuses until their own job has been audited.

**Options that lost.** To mark them as unproved would stop the gates too, but would end the alarm that says why.

**Cost.** Such a `forget` reads the archive.

**Test.** `KnownDamageTest.aJobIsNotForgottenWhileOnlyItKnowsOfTheDamage`.
