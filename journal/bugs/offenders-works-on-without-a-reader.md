# `offenders | head` worked on

**Found by** a model, as a tester.

**How it showed.** The command ran for 92 s after `head` had ended.

**Cause.** It looked at its output only at the end.

**Fix.** It stops at the first line that cannot be written, and fetches no further shard.

**Cost.** None.

**Test.** `OffendersCommandTest.itStopsOnceNobodyReadsItsOutput`.
