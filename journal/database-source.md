# A table as the source

**Problem.** An export costs storage and time, and is one more step that can alter rows. But verdicts, voids, obligations and top-ups are all built on listings of files with cheap versions.
A table has no such version: only a read of every row shows a change, and for 13 billion rows that costs a server about five core-hours.

| Option | Outcome |
|---|---|
| Copy each slice into the work store, and treat those files as the source | It needs one read, but it is an export by another name, and puts customers' rows where there are none today. Not built. |
| Make the table a store whose listing reads it | `DatabaseInput` first planned in this way. The timer would read every table each quarter of an hour, a gate on some stores would read it three times, and one task would hold a whole table. |
| **List the last read** | Chosen (`TableSurveys`). A *survey* is one `TableRead`. Its slices lie in the evidence, and the ledger keeps their name as a task's result. |

A listing gives a chunk for each slice of the last survey, so nothing after it needed a new rule. Whoever is about to decide on a shard surveys it first: a run before its verdict, and the gate.
A scan and a drill-down must reproduce the survey's checksum. The price is that `status` shows a VERIFIED until such a command has seen the change, where the timer would void one on files.

- **A table has a path,** `postgresql://host:port/database/table/`. About 60 places in the code take a missing path for a shard that is not exported, and now needed no edit.
  One still went wrong: the dots in a host's name looked like RDS's `schema.table`, and the gate tried to list the server.
- **Bounds are kept,** or one late row would move all later ones. They are cut anew if the definition changes, the table was empty, or a slice outgrows four million rows.
- **Released slices are listed as gone** while the table has no others. No survey follows the script, so an audit would otherwise try to scan deleted rows.
  For the same reason, a released table that can no longer be read must end the run. Left to the listing, it would look empty, and its late rows would go unseen.
- **The gate knows the table by its bare name** (`TableIdentity`). The survey has its schema too, but an export's job has no survey, and a restored database may have another name.
  Taking two tables for one costs only a proof, while the opposite could lose a column.
- **A lost survey voids nothing.** The listing makes a new one if a verdict needs it.
- A release's one read is both its survey and the comparison that licenses the deletion.

On three control nodes and three workers, 3 million rows were verified at 300,000 a second while a worker and then the leader were killed. That took 40 s on an overloaded machine, where
three reads at this rate need 29. The two surveys of its 10 slices counted 20 finished tasks.

A fresh test found two paths that skipped a step. `verify` and `check` took a released table that had left the search path for dropped, and `offenders --all` listed without a survey.
The first rule now lies in `TableRead`, which every path uses. The second remains a risk: a new caller of the listing must ask for its survey, and a new task that reads a source must be named in `ServerLoad`.

## What it still costs

- A first `verify` read the table three times, where the proof needs [two](database-speed.md).
- Each slice is a chunk, so a job of 100 billion rows has 100,000 of them in the leader. Only tables of a few million rows were tried.
- Under a rate, a drill-down books each slice that it may read, and so takes as long as a whole read.
