# The repeat of an `import` without a release was refused

**Found by** the tester of the last fixes (a model).

**How it showed.** Such an import made its job, and its repeat under the same `Idempotency-Key` got 400.

**Cause.** The new rule that an export without a release replaces no job came before the look at the key, and found the job that the first attempt had made.

**Fix.** A request that the ledger has answered passes that rule, and the ledger does not apply it again.

**Cost.** None.

**Test.** `RepeatedRequestsTest.anImportWithoutAReleaseIsNotRefusedForTheJobThatItMade`, which failed without the fix.
