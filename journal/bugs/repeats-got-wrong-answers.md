# Two kinds of repeated request got the wrong answer

**Found by** a tester (a model).

**How it showed.** The repeat of a restore that had met a conflict reported success. And an `Idempotency-Key` that was used again for other shards got the first request's run.

**Cause.** The ledger remembered only an outcome's number, and a request's name left out its body.

**Fix.** It remembers the outcome's shards too, and the name covers the body.

**Options that lost.** Refusing a key that comes with another body would need a second table, and a client that meant a new request is served by one.

**Cost.** A repeat across the upgrade is taken for a new request.

**Test.** `RestoredErasuresTest.theRepeatOfARestoreReportsItsConflictToo` and `RepeatedRequestsTest.aKeyThatIsUsedAgainForOtherShardsGetsItsOwnRun`.
