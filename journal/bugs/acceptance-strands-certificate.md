# An acceptance strands an earlier certificate (open)

**Found by** the tester of the last fixes (a model).

**How it showed.** After a certificate, late rows, an acceptance and a release, the audit of a sound archive exited with 3. Version 0.7.0 passes it.

**Cause.** Probably [the rule that unchanged files prove no outdated record](late-row-hides-loss-of-accepted-rows.md). That rule stays, since the bug before it passed a loss.

**Fix.** None yet. `erase --gone --shards` clears it.

**Cost.** One more acceptance.

**Test.** None yet.
