# An interrupted `erase` kept every gate waiting

**Found by** the tester of the precedence (a model).

**How it showed.** An overtaken `erase` met a throttling store, and its client was ended. Other tables' releases then took 302 s.

**Cause.** The [precedence](erase-starved-by-other-job.md) ended only with the attempt, or after five minutes.

**Fix.** An erasure's ticket ends as soon as its caller has left. A command that waits for a ticket still does not say so.

**Cost.** None.

**Test.** `PrecedenceTest.soDoesOneWhoseCallerHasLeft`.
