# A release compares the database

[Later fixes](database-guards.md) have replaced several of these decisions.

**Problem.** [The readers](reading-databases.md) compared a table in one pass on one connection. A shard has billions of rows, so its read takes hours, outlives
nodes, and shares its server with other shards. And once the script has deleted its first slice, the table no longer has the certified digest, yet a release must be repeatable.

`control.release.DatabaseStep` runs first in the gate, so that all other facts are fresh when it answers. `control.database.TableRead` has workers count the table, find its bounds, and read each slice
in a task of its own. `rules.DatabaseRule` decides.

## What a repeat does

| Option | Outcome |
|---|---|
| Answer from the kept slices, without a read | This was the first plan. It is safe with a script, but MySQL has none, so `release && DROP TABLE` would pass after a late write. |
| Demand the certified digest again | A half-run script could never be had again. |
| **Read again within the kept bounds** | Chosen. Each slice must have its checksum or be empty, and then the script is the same. It costs a read of what is left. |

The slices lie in the work store's evidence and not in the ledger, since bounds quote keys. Any reader may fetch evidence, and digests are secret, so it holds only blinded commitments to them.

## A late row in the way

A late row stops the script at its slice. A top-up certifies that row, but the table also has the rest of the first release. If the top-up's script could delete only later rows,
each script would refuse the other's rows for ever, and a new export of all that is left is no top-up. Listing the later keys in the script would need their primary keys, which the job's key need not be.
So the rule accepts the later rows plus any *tail* of an earlier release's slices. Those rows were licensed before, and a VERIFIED has just proved them in the archive.
A released row that is *changed* after the script has begun has no such way out, and must be changed back.

## Whose slices may be reused

The ledger keeps each slice's result until the gate has answered. The first plan let any later release reuse them. But an operator may interrupt a release, correct a row, and release again, and the count would not show that.
So a result belongs to one command, whose id survives a change of leader. Only a command with `--sql` takes over another's, since its script would refuse the changed slice.
A release without a script counts again at the end, which shows a row that arrived behind the read.

A MySQL operator drops the whole table, but a range may have hidden some of its rows from the comparison. Writing the manual showed this. The receipt now states `wholeTable`.

## The database is no part of a verdict

If `source.database` were among a certificate's terms, lowering `rowsPerSecond` or changing the replica would void it. The receipt states what was read instead, and `release --job` may name another table than the kept job.

## Limits across a cluster

| Option | Why not |
|---|---|
| Give each worker a share of the rate | With 1,000 workers and 2 connections, the shares are useless. |
| Advisory locks on the server | They hold across clusters, but a worker needs a connection to learn that it may have none, and a paused worker keeps its lock. |
| **The scheduler holds tasks back** | Chosen (`ServerLimits`). It copies no straggler. |

Pauses lie between slices, so with a million rows in each, a rate would not slow a smaller table at all. Under a rate, a slice therefore has the rows of one second.

From the release archive, three control nodes and three workers released 3 million rows at 150,000 a second. A worker was killed after 8 s, and the leader after 12 s.
The command took 24.6 s, where the rate alone needs 19. It counted 20 finished tasks for 20 slices, and counted and cut the table twice. 350 samples of `pg_stat_activity` never showed more than one connection.

### Connections are leased

The scheduler gave a lost worker's task to another after 5 s, but that worker might only be cut off or paused. A new leader also counted a table again beside its predecessor's count, and a cancelled count ran on for up to a day.

| Option | Outcome |
|---|---|
| End the connection with the task's own lease of 5 s. | A poll may take 2 s, so any hitch of 3 s would start a count of half an hour again. |
| Keep a lost worker's place until it reports. | A dead one never does. |
| **A `ConnectionLease` of 10 s, which each answer to a poll renews** | Chosen. The worker aborts its connection when that ends. |

The leader counts a connection until its worker no longer names the task, or for one term after that worker's last poll. A new leader that has jobs waits one term, so a killed leader costs a table's read 10 s more. [A slice's term is shorter](bugs/lost-slice-waits-for-two-leases.md).
`DatabaseFaultsTest` cuts a worker off in mid-slice. **A paused worker still keeps its connection** until it wakes.
We first had the server drop a client after 10 s of silence (9b4e7259). But a server also takes a client for silent while that drains its socket's buffers, so a read at 40 KB a second never ended.
PostgreSQL 14 and later on Linux is asked to look for a closed socket during a count. Only a connection limit on the database's user holds in every case.

## An outage is waited out

A worker tried a slice four times in 9 s, and a count or a scan once, so a restart refused the run. That loop is gone. The scheduler now postpones the task, as it does one whose store is down, so `status` and a gate's patience treat both alike.
For S3 each worker decides whether the store is down or mistyped, by whether it has ever had an answer. That would not do here: with two connections, most workers have never met the server. So `ServerLimits` remembers it.
A damaged row was at first read again every second, so the errors of damage now refuse at once. Any other error that never passes is retried for 10 minutes. A new leader gives the server only the 15 s of one that has never answered.

## A writable replica

`read_only` is only a habit of MySQL's replicas, so a release without a script now asks for the server's channels. That needs one more right than the design's SELECT. The first fix (772a2275) demanded it, and so refused sound primaries.
Now the refusal, which prints the `GRANT`, needs a sign that any user sees. We compared all variables and counters of a restarted MySQL 9.6 replica with its primary's. The counters of replication commands
start again at 0, but foreign ids stay in `gtid_executed`, and `SOURCE_POS_WAIT` answers anybody who knows the name of the source's log. `Open_files` was 5 against 3, but other logs and a primary's own replicas raise that too.
So a MySQL replica without GTIDs is unseen after a restart if its applier does not run, or its source's log has an unusual name. MariaDB always keeps `gtid_slave_pos`.

| Evidence | Outcome |
|---|---|
| `gtid_executed` has another server's id. | It needs no right, but is true of every promoted primary, and is empty without GTIDs. |
| The channel reports no lag. | A replica that has lost its connection unnoticed reports that too. |
| `performance_schema`'s replication tables | They can be switched off, and MariaDB's are by default. |
| **`SHOW REPLICA STATUS` is empty.** | Chosen. MariaDB needs `SHOW ALL SLAVES STATUS` for named channels, and since 10.5.9 `REPLICATION CLIENT` does not allow that. |

The active server of a circular pair is refused too until its channel is reset, since nothing shows which of the two takes the writes. Galera and group replication have no such channel,
but can make a read wait for all earlier writes, so every read asks for that. MySQL took that setting from a user with no further right, but no running group or Galera cluster was tried. A copy that no channel feeds, such as a restored backup, looks like a primary, so the receipt names the server that it read.

### What an unseen replica can lose

A release deletes nothing. Rows are lost only if the `DROP` reaches a table that has other rows than the one that was read. A replica that stopped before the exchange has no such table or an empty one, which a first release refuses. That leaves these cases:

- The primary's table got a write or another exchange after the replica stopped, or its name was used again for another month.
- The replica had drifted, and lacked rows all along.

Each needs an archive that lacks the same rows, as it does if the export also came from that replica. And the `DROP` must either run on the primary, or run on the replica and travel back, as in a circular pair.

| Option | Outcome |
|---|---|
| A rule on what SELECT shows | There is none: the comparison above found no difference from a primary. |
| Rename the table to a fresh name just before the release. | Any server that shows the name has all earlier writes, but it may have drifted. |
| **Guard the `DROP`, whose user has more rights.** | Chosen. It runs only in a session on the server that was read, so it drops the very table that was compared. On MySQL that server must have no channel, so every table that the `DROP` reaches through replication derives from that one. |

The receipt's identifier now has the host's name and port beside the server's ids, since a restored copy may share those, and every MariaDB starts with the id 1.
A tester (a model) still lost rows in another schema, and beside a clone with the same host name. So it also has the table's schema and name, and the server's start time.
`ExchangePartitionTest` has a release pass on a real stopped replica of each product, and shows that the manual's statement then keeps the primary's later row.
MariaDB 10.11 has no table of its channels, so there the second condition is left to the release. That misses only a member of a circular pair that has no replication position at all.

## What a fresh test found

- **A lossy exporter still passed.** It had typed the text `00501` as a decimal, and the reader parsed the database's text as it parses a file's. A file's text may be an exporter's spelling of a number,
  but a text column's spelling is its value. Such text must now be the one spelling of what it parses to. Asking whether the export stores text would not do, since the archive may still hold the number.
- **A table that was merely out of sight counted as dropped,** after its user had lost the schema. A repeat now asks again under the qualified name, and without a script it licenses only the rows that it has just read.
- **A stopped replica licensed an unguarded deletion.** The design relies on the script for replicas, so a release without one refuses a read-only server, and a table that has a subscription.
- The advice for a released row that the application had deleted led in a circle. The next advice, to put the row back, would have overwritten the only copy of an update, so it now says to save that first. A rule for any subset of the released rows would need a hash for each row, or a join with the archive.
