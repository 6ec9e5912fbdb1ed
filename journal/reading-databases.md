# Reading PostgreSQL and MySQL

**Problem.** [Counts license no DELETE](counts-license-no-delete.md), so a release must compare the database's content, and the deletion must
take only the rows that were compared. `input.database` does both, and [a release](database-release.md) calls it.
The readers were tested on PostgreSQL 18.6, MySQL 9.6 and MariaDB 10.11, and on no other version, pooler or hosted service.

## One read gives two sums

The keyed row hash ties a row to the certificate, but a server cannot compute it. A slice's checksum, the SHA-256 of the sorted SHA-256s of its
rows in `record_send` form, can be computed inside a `DELETE`, but says nothing about the archive. Both come from the same bytes of one read. The check
requires that the scanner hashed as many rows as the checksums cover, so no row outside the range or the shard map can be deleted without having been compared.

| Decision | The other way, and why it lost |
|---|---|
| Values go through the Parquet reader's own rules (`ExactNumber`, `putText`, `ColumnMatch`). | A second set of rules would drift. The tests hold about 115 pairs of a type and a value to DuckDB's export of the same value, and 10,000 random values to the server's text. |
| A job's `string` takes any known PostgreSQL type as the server prints it, in a second field that stays out of the checksum. | Exports hold `inet`, ranges and often numbers as text. A printer of our own for each type would be long, and wrong in corners. A cast is not the printed form: `inet::text` adds `/32`. |
| An unknown type is refused only if it is compared, in the key, or has no binary form. | Refusing the whole table would stop a job that lists the column as `uncompared`. Its bytes still enter the checksum. |
| Row security is refused only if it applies to the reading role. | A role with `BYPASSRLS` sees every row. `row_security = off` remains as the second line. |
| Bounds are found among the rows of the range. | Bounds over the whole key would move with every write outside the range, so a repeat would give another script. The price: if no index or partition serves the range, the last slice's statement can pass over most of the table. |
| The pace is kept by pauses between slices. | A pause within a slice holds its snapshot. So the limit is an average, and each slice is a burst. |
| One reader of password files serves both engines. | The PostgreSQL driver's own reads the process's environment, which tests cannot set, and MySQL needed one anyway. |
| Names and values become ASCII escapes (`U&"…"`, `E'…'`). | Doubling quotes leaves `$guard$`, line ends in comments, `standard_conforming_strings` and psql's encoding to be handled one by one. |
| The script looks for hazards before and after its `DELETE`, under `ROW EXCLUSIVE`. | That lock does not keep out `ATTACH PARTITION` or `INHERIT`. The one that does would also stop vacuuming, just when it is needed. |

## What the first version got wrong

- **The drop lost rows.** After an interrupted `DETACH PARTITION CONCURRENTLY`, no query of the parent shows the partition, but dropping the parent drops it.
  Every checksum and the count passed, and three uncertified rows were gone. The design had not listed this. Reader and script now refuse such a table.
- **Each slice read the whole range.** PostgreSQL estimates no range from `(a, b) >= … AND (a, b) < …`, so it preferred an index on the range's column.
  For 100 slices of 2,000 rows in all, its filters discarded 198,000 rows. With the bounds' common prefix written as equalities, and a redundant bound on the next
  column, they discard 5,920. The two were not measured apart. It is still the planner's choice, since a `DELETE` cannot be told its index.
- **`CHECKSUM TABLE … QUICK` does not prove SELECT on a whole MySQL table.** It was meant to, but a user with grants of single columns passed it on both servers,
  and an invisible column went unseen. The columns in `information_schema` are now counted against `SHOW CREATE TABLE`, which shows all or is denied.
- MariaDB's driver throws a `NullPointerException` on MySQL's `VECTOR`, and gives no bytes for its `JSON`. Both are cast to `BINARY`.
- A MariaDB under test lost a temporary table in `/tmp` while a second server started. Each now has its own `tmpdir`.

Two traps were avoided by reading, and have tests: MySQL orders an `ENUM` by number but compares it with a text by label, and `citext` is compared as `text` unless its
schema is on the search path. Either would make slices overlap.

## Speed

`ReadBenchmark`, in the tests, reads 3 million cached rows of about 550 bytes over one loopback connection without TLS. "Slices" includes decoding, the row hash and
the checksums. These are medians of three rounds in turn, after one for warming up. **The 32 cores had a load of 59 to 65,** so prefer the CPU seconds.

| PostgreSQL | Wall s | Client CPU s | Server CPU s | Rate against the bare COPY |
|---|---|---|---|---|
| Bare binary COPY, discarded | 3.60 | 1.95 | 3.43 | |
| Slices, key in the heap's order | 4.19 | 4.12 | 3.19 | 86% |
| Bare binary COPY, second table | 3.89 | 1.95 | 3.69 | |
| Slices, 1,000 tenants interleaved in the heap | 6.76 | 4.75 | 6.11 | **58%** |
| The count without an index | 0.40 | 0.01 | 0.36 | |
| Finding the bounds | 0.20 | 0.02 | 0.17 | |

The target of 80% is met only if the key follows the heap, and with the count and the bounds it is 75% even then. In the first case the client is the limit, and half of its time
is what the driver takes for a bare COPY. In the second the server is, presumably since it fetches a page for each row. A table that is not cached will suffer more. An earlier run, at
a load of 57 to 68, gave 91% and 54%. [Later attempts](database-speed.md) show that the second case is far worse with more slices.

The script deleted the 3 million rows in 10.9 s, or 15.0 s for the interleaved key, against 1.7 s for a plain `DELETE` that was rolled back (one run each).

A million such rows took 2.05 s of the client's CPU and 1.50 s of MySQL's, at a load of 39, and 2.05 s and 1.36 s with MariaDB, at about 60. The client had a heap of 128 MB,
so the result is streamed. Both servers used a range of the primary key.
