# Forgetting one job broke the runs and requests of others

**Found by** the tester of clients, access and stress (a model).

**How it showed.** Runs broke off, and `forget` and `/metrics` answered 400.

**Cause.** Code took the jobs' names, and later looked each up with a method that throws.

**Fix.** Other jobs are read at one moment, or count as empty once they are gone. A command for another job that is gone does nothing.

**Cost.** None.

**Test.** `FencedEntriesTest.aJobThatWasForgottenSinceItWasNamedHasNoResultsAndNoHistory`.
