# A long statement never ended in a full pool

**Found by** a model, as a tester of poolers. `full_pool_cuts_long_count` shows it on PgBouncer 1.18.

**How it showed.** With a pool of one connection, a release whose count took 45 s exited with 3. [The watch for silence](silent-count-hangs.md) had brought this, so no release had it.

**Cause.** The pooler queued the question whether the server was working, and no answer counted as no.

**Fix.** After an unanswered question, the worker hangs up, which frees its place in the pool. If a new transaction then begins, the server is alive, so the statement runs again with eight times the time. A repeated fetch must begin with the rows that were already handed over.

**Cost.** In a full pool, a long statement is repeated once, or twice beyond some five minutes, and so on. A server that answers nobody is given up after about 57 s, and not 37.

**Test.** `FullPoolTest`
