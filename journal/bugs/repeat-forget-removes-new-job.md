# A repeated `forget` removed a later job of the same name

**Found by** the tester of the core (a model).

**How it showed.** A `forget` with an `Idempotency-Key` found its job gone already, and was answered with 200. The job was verified anew. A repeat under that key then removed
it, with its verdicts.

**Cause.** A `forget` that had nothing to remove wrote no entry, so the ledger did not know its key. `cancel` already recorded that case, and `verify` and `import` always write one.

**Fix.** Such a `forget` writes an entry that changes nothing and carries the key. It is a `Cancel` of no jobs, which needs no new format.

**Cost.** One small entry.

**Test.** `RepeatedRequestsTest.soDoesOneThatFoundItsJobGone`, which failed without the fix.
