# What a deletion from a database may rest on

**Problem.** Testers (models) showed 24 bugs in [the database's release](database-release.md) of 0.7.0. Most had one of three causes: a saved answer outlived its inputs,
a name stood for a table, or something unknown counted as harmless. This page replaces what that one says on reused slices, signs of a replica, paused workers and outages,
and what [change capture](change-capture.md) says on signs of a standby, triggers and large objects.

## What a repeat may rest on

| Option | Outcome |
|---|---|
| Refuse the edit that adds a column which the table left uncompared. | It cures one edit. `nulls`, `units` and a new reader change digests too. |
| Let each script cover only the rows just read. | It is the simplest rule, but a repeat after the deletion would replace the saved receipt with one for no rows. |
| **Pass by digests alone, and license the earlier slices again only under the same reading and without an accepted loss.** | Chosen. Any other repeat covers only what it has read. |

Deleting the test for unchanged bytes was not enough for an upgrade. With `--sql drop`, 0.7.0 went on to save commitments to the wrong digests, which would then have passed.
Its slices now count only if their whole is a certified digest. We had 0.7.0 make five wrong verdicts and releases, and today's program released none of them. It finished a sound, half-deleted one.

## Knowing the table

The first plan put the server's ids into the table's definition. But that definition names slices in verdicts and in saved releases, so each restart would have voided them.
The ids therefore bind only the steps of one read. A promoted copy shares PostgreSQL's system identifier, so a primary is also known by its start time. Standbys count as one server,
since they often share an address and license nothing without a script.

| What MySQL's guard could know the table by | Why not |
|---|---|
| InnoDB's id | The reader would need `PROCESS`, and a write to the table keeps the id. |
| Its creation time | It has whole seconds, and shows no write. |
| `CHECKSUM TABLE` | SQL cannot put its result into a variable. |
| A checksum in the counts before and after the read | It hashes the table twice on one connection, and not the very rows that were compared. |
| **A number that the server computes for each fetched row** | Chosen (`GuardSum`). It has 60 bits, which guards against accidents and not against an attacker. |

For 490,000 rows of 500 bytes on a busy machine, a plain scan took 1.4 to 1.7 s, and one with this checksum 2.4 to 2.7 s, on both servers (two runs each).

MariaDB's guard cannot list channels. `sql_log_bin = 0` would keep its DROP local, but replicas would keep the table, and break when its name is used again.
So the release must see that there is no channel, which needs one more right. [A later fix](bugs/guard-misses-later-channel.md) shows it a channel that is added afterwards.

## One spelling

A column whose timestamps are all spelt in one way loses nothing, whichever way that is. But no slice knows the others' spelling, and a top-up cannot know that of deleted rows.
So there is one fixed spelling. We kept SQL's, which the tests already held.

MySQL's JSON can hold a date that prints as a string does. At first it was compared as printed, but [it is now refused](bugs/mysql-prints-different-values-alike.md).

## Dropping beside an application

| Option | Outcome |
|---|---|
| Lock the parent first. | No deadlock, but the whole live table is shut while the checksums are made. |
| Take the last locks with `NOWAIT`. | Steady readers would starve it. |
| **Keep out only writers, and then try the DROP in turns of a quarter of `deadlock_timeout`.** | Chosen. A session looks for a deadlock only once, after that timeout. So the script also gives up if a holder of the parent already waits for it. |

Later fixes added [cycles through a third session](bugs/drop-misses-longer-deadlock.md) and [autovacuum](bugs/drop-never-cancels-autovacuum.md).

## Silence

| Option | Outcome |
|---|---|
| A shorter keep-alive | A proxy answers it. |
| A timeout on the socket | A sound count is silent for hours. |
| **Ask the server on a second connection.** | Chosen (`SilenceWatch`). Silence is measured at the socket, so a slow reader or a long row is none. A server that turns the question away is waited for. |

Behind a pooler with no free connection, or an address of several standbys, the question may miss a working server. The statement then starts again.

The timeout for paused workers had failed for two reasons. A server counts a client as idle once the result lies in the buffers, so the COMMIT failed. And it sees a slow client's progress only in large steps.
A whole result now counts without its COMMIT, and the limit is a minute. We first blamed a failure on MariaDB on its cache of threads, but it showed 5 of 5 times without that cache.
MariaDB resets a connection that it drops, so its limit on idle time is three minutes. A release of 7 MB through a proxy at 40 KB a second then passed on all three servers.

## Silent connections, in full

If a connection has been silent for 15 s, the worker briefly opens another to ask whether the server is still working on its statement. If it is not, the worker
hangs up within a minute and tries again, and `status` says why. If a pooler has no connection to spare for that question, the statement is repeated with eight times the time. The server itself drops a paused worker, and so frees its lock, after a minute, or on MySQL within three.
