# CSV as a source or an archive

**Problem.** Cloud SQL, DMS and `\copy` write CSV, and some archives are CSV themselves. A tester (a model) had to convert such exports with Spark or DuckDB, which both read `""` as NULL.
Three shards were then VERIFIED with their empty texts lost. CSV has no types, footer or end mark, so the work was less to read it than to find each way in which it could pass wrongly.

## The seam

The job that *lists* a file names its `FileFormat`, and `AnyReader` hands the file to that format's reader. The first idea was to take the format from the settings under which rows are read.
But an audit may read under a release's own settings, and would then have read a Parquet rewrite as CSV.

## The parser

| Text | FastCSV 4.1.0 | Commons CSV 1.14.1 | Why it must be refused |
|---|---|---|---|
| `1,a` with no line end | a row | a row | The value may be cut off. |
| `1,"a⏎` | a row | refused | So may this one. |
| `1,a`, a lone CR, `2,b⏎` | two rows | two rows | It may be one row whose writer forgot the quotes. |
| `1,a"b⏎` and `1, "a"⏎` | a row | a row | PostgreSQL reads other values from them. |
| `1,"a"b⏎` | refused | refused | |

Both ran with their default or RFC 4180 settings. A wrapper could see some of these, but not a lone CR without tracking the quotes itself, which is most of a parser.
Speed would not have decided it. Warm, on one core of a busy machine, splitting and unquoting ran at these MB/s:

| Rows | FastCSV, with a callback that copies nothing | Commons CSV | `RecordBuffer` |
|---|---|---|---|
| 600 bytes, mostly quoted JSON | 339–362 | 105–128 | 516–553 |
| 18 short fields | 375–410 | 31–70 | 415–519 |

The libraries give characters, which would still have to be encoded again for hashing. `RecordBuffer` states the grammar as three rules on bit masks. `CsvPropertyTest` holds it to Commons CSV on sound files,
and to a regular expression on damaged ones (80,000 in its long run). Values go through the parsers that read text in Parquet. Only floats and `\x` bytes are new, since Parquet's text has neither.

## How two different files could pass

| Way | What stops it |
|---|---|
| A cut within a record, a quoted field or a compressed member | The grammar, or the member's trailer. A test cuts at every byte, and flips every bit. |
| A cut between two records or members, which the archive then copies | A source needs `rows` or `database`. |
| A second gzip member goes unread, or bytes follow the last | The JDK's stream ignores what it cannot parse there, so Commons Compress is used. |
| Bad UTF-8 is replaced | Nothing is decoded. The bytes are tested and hashed. |
| Two numbers round to one float | The float must give the digits back. |
| Without a header, `columns` is put in another order | The job stores the order as `csv.fields`, so the files are read again. Users may give that list too, or a released job could never gain an optional column. |
| Without a header, another job takes a released file as its archive | `ClearedFileRule` spared the search if two jobs shared no column's name. It now searches if either side has no header. |
| An archive is released into another under a second dialect | `LastCopyRule` wants the dialect and units under which the rows are owed. |
| `skip` names a file of rows | It is refused if it is compressed, or if its start has a record with enough fields. Notes and JSON manifests pass. |
| `init` guesses a type or a text for NULL that merges values | Only `int` is drafted, which loses nothing. The rest is proposed in comments. |
| Both writers print NULL and empty text alike, or too few digits | **Only `database` shows it.** `plan` says so of the former. |

A first record that lacks half of the job's names may be a row, so its fields are never quoted in a reason.

A tool wrote a sample in 72 forms that people save. Fifteen passed as equal, 21 changed a value or dropped rows and were MISMATCH, and 36 were refused. None was misread.
Three of the 21 look harmless: another Unicode form, padded values, and quotes around NULL. Its runs led to two more causes in the reasons, for headers in another case and for unnamed fields.

A second tester (a model) held the reader to a parser that takes a character at a time, on 48,465 random and damaged files, a tenth of them across the buffer's edge. They never differed, nor did PostgreSQL's `COPY FROM` on the 17,562 that both took.
PostgreSQL refused 1,643 others, with the errors that it gives for blank lines and mixed line ends. Two deliberate faults at a block's and a buffer's edge had survived the reader's tests, so one now puts each edge before every byte.

## Speed

The figures are CPU seconds of a cold process on 4 cores of a machine that was overloaded, as the median and range of three runs in turn. Both sides are gzipped, five shards are damaged,
and every answer was checked. They come from `scripts/benchmark --scale 0.25 csv csv-numbers`.

| Table | First version | Now | DuckDB 1.5.1 |
|---|---|---|---|
| `csv`: 4 million rows with JSON, 1.3 GB | 52.4 (51.4–58.0) | 40.2 (33.1–44.3) | 56.5 (56.5–57.0) |
| `csv-numbers`: 5 million rows of 18 fields, 0.5 GB | 29.8 (27.4–31.1) | 25.5 (23.5–26.2) | 26.3 (25.5–28.7) |

So the narrow table is only level with DuckDB, and behind it by the clock (8.0 s against 6.8). A fifth of its samples are in the interpreter, and the JVM's training has no CSV yet.

Three changes were timed only together. In one profile each of `csv`, before and after:

- zlib took 41% of the samples. `GzipStream` drives the strict inflater a piece at a time instead, for about 35% of a total that is a sixth smaller. Where it gives up, the library starts again, and alone says what is damage.
- Unquoting a byte at a time took 16%, although it had no branch. With `Long.compress` on words it takes about 5%.
- Transposing each mask once, in place of a multiplication for each word, gained little that the profile could show. The Vector API was not tried.

## Large files

A file is one row group. Only all that precedes a byte says whether it is quoted, and gzip cannot be entered in the middle, so blocks as row groups would have spared a second read only the keys' conversion.
Guessing a block's quoting would let threads share a plain file, and was not built. A second read converts the other columns only in the wanted rows, and stops after the last.

On one core, with its usual heap of 512 MB and one file a side, these were the seconds and peak megabytes:

| Files | `verify`, one altered row near the end | `offenders --all` | `erase` | `audit` |
|---|---|---|---|---|
| 20 GB of text a side, as 100 MB of zstd | 166, 601 | 57, 211 | 156, 217 | 136, 449 |
| A plain source of 4.9 GB, and a gzipped archive | 52, 403 | 20, 218 | 48, 222 | 40, 332 |

A record of 250 MiB passed on that core too. `explain` used to fetch a file whole, and now reads a large one in ranges. `init` and `plan` read the first 16 MiB of a CSV file that is too large for their sample.

## The manual

The page on CSV took the room of the map of the code, which moved from the architecture page to `CONTRIBUTING.md`.
