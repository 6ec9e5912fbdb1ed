# A timestamp beyond the calendar crashed commands

**Found by** the tester of Parquet and values (a model).

**How it showed.** `init` and `explain` exited 4, and as a key the value stopped the workers.

**Cause.** Its text went through `Instant`, whose range is narrower than that of the encoding.

**Fix.** Such a value is shown as `N seconds from 1970`, which `explain` takes back. It is not refused, since earlier releases hashed it.

**Test.** `KeyTextTest.everyCountOfSecondsHasAText`.
