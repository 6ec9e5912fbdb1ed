# A table's alarm ended on another table's pass, or never

**Found by** a tester (a model), after 0.8.0. No release has this alarm.

**What happened.** A check found that a table differed from its export, and raised the alarm. Four orders of events then went wrong.

| Next | The alarm |
|---|---|
| A check with a job file that names an older copy of the table | Ended |
| A slow check that had read the rows before they changed | Ended |
| A repeated release of the export alone, once the database was gone | Stood for good |
| `retire` | Stood for good |

**Cause.** The finding did not say which table it was about, and any passed comparison ended it. The way out counted the shard's releases, and a repeat adds none.

**Fix.** The finding names its table. A gate ends it only if it stood before that gate began, and if the gate has either passed that table or released the shard.
The leader compares the finding itself, so no clock is involved. A release may end it for any table, because its receipt says anew which table may be deleted.
Ending it only by its own table was rejected: one mistyped job file, or a server that has moved, would leave an alarm for ever.

**Test.** `TableAlarmTest`. Its first slow check noticed the late row in its closing count, and so held without the fix. The test now also deletes a row, which restores the count.
