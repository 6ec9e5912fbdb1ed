# Replicas, full pools, and tables that change after their release

This page follows [the guards](database-guards.md), and replaces what that page says on poolers.

## A replica as the source

**Problem.** A verdict on a standby spoke for a table that the primary no longer had.

| Option | Outcome |
|---|---|
| Refuse every replica. | It is sound, but a first `verify` reads the table three times, and a standby is where operators want that load. It is the rule only where nothing better exists: for subscribers, and for MySQL. |
| Compare the received and the replayed position. | They are equal on a standby that is cut off. |
| Read `pg_stat_wal_receiver`. | It needs `pg_read_all_stats`, and behind another standby it shows only that one. |
| Ask the primary for its position. | The job would need a second address. |
| **Wait for a commit from after the read began.** | Chosen. Any user may ask, and it holds through a chain of standbys. Each task asks for itself, since standbys may share an address. |

A commit bears the primary's time, and the read's start the standby's. If the primary's clock is ahead, the standby must still move on, and past all that it had received. Only a write that is
still on the network, and is younger than the clocks' difference, can then be missed. The script finds that one like any write after the read.

## A restored copy, and an export that differs

Neither can be told, and each has a twin that must pass.

- **A restored copy** is made by the same steps as the new primary of a fail-over: a base backup, a replay and a promotion. They differ only in where the application connects, which neither server records.
  A nonce would have to be written through the application's own address. shardproof has only the job's, and an operator who gives the wrong one there would give it for the nonce too.
  So the test lies in the statements, which run where the rows are deleted. `ReplicaSourceTest` releases a promoted copy, and both scripts then keep the primary's other row. `ExchangePartitionTest` does so for MySQL.
- **An export that differs** from a database which the job does not name is, byte for byte, the faithful export of a database with those values. Nothing else is seen.
  Its release therefore licenses only the export's files, and says "no DELETE in the database". With the database named, `DatabaseReleaseTest` shows the refusal.

## A full pool

| Option | Outcome |
|---|---|
| Take an unanswered question for a yes. | A server that hangs behind its pooler would hold a count for a day again. |
| Let long statements send something. | A count could use a cursor, but a slice that passes over many rows outside the range could not. |
| Cancel the statement, and see whether the server answers. | It costs the statement just as hanging up does, and works differently on each server and pooler. |
| Leave the repeat to the scheduler. | Another worker would start with no more patience, and a gate gives up after two failures. |
| **Hang up, and repeat in place with eight times the time.** | Chosen. All attempts that are cut off take together at most 8/7 of the statement's own time. |

## A table that has changed since its release

**Problem.** The rest of a slice may go only if each of its rows is archived, and a slice's digest says nothing of a subset.

| Option | Outcome |
|---|---|
| Keep a hash for each released row. | That is 208 GB for a shard of 13 billion rows. |
| Keep a difference table for each slice. | It needs a new stored field, and covers some dozens of rows, where an erased tenant has thousands. |
| **Pick the archive's rows by the slice's keys.** | Chosen. `BaseSearch` already did that for an acceptance that overlaps a top-up. The gate needs no new rule, since the certificate covers the whole changed slice. |

That search may also pick the overlap by the owed rows' last files. For a table this is unsound: the table may still have an erased row, and if that came back to the archive in a new file, it would pass as late.
So there the overlap is either all later rows, or the rows with a released key must be exactly the owed ones.
