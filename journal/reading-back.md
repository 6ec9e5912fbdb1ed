# Checking that an archive reads back

**Problem.** 0.3.0 never read statistics, so it passed archives in which a query for a key finds nothing. Four sample jobs
showed it: a Polars decimal minimum, a Polars NULL count, a foreign Bloom filter and a decimal wider than its precision.

## What counts as wrong

The rule is "an ordinary engine would hide or change a row". We settled each doubtful case by asking engines, on 1,104 files of 36
types that pyarrow 25, Polars 1.44 and DuckDB 1.5 wrote with small pages, page indexes and Bloom filters.

| Case | First guess | What we found | Now |
|---|---|---|---|
| A wrong NULL count | Refuse any | Polars multiplies it by the number of pages of a dictionary chunk (7,820 NULLs in 2,000 rows), which refused 34 files. Neither DuckDB nor parquet-java then misses a row. | Refused only if it wrongly says none or all |
| Deprecated bounds of strings and decimals | Ignore, as the format says | DuckDB skips by them: it finds no 1.00 in the Apache sample `fixed_length_decimal` | Checked, in the type's order |
| Polars' page index for floats with NaN | Our bug | It marks the page as all NULL. parquet-java then finds 0 of 671 rows with the value 1.5. | Refused |
| A page marked all NULL with a count of -1 (Apache's checksum sample) | Refuse | parquet-java 1.18 ignores that index. We did not try older versions. | Passes |
| Statistics in page headers | Check | Not tried: we know of no engine that skips by them by default | Not checked |
| A footer that hides a chunk's plain pages | Not thought of | parquet-java then skips by the dictionary | Refused |

The same files showed that DuckDB's dictionary merges -0.0 with 0.0 when it copies a file. That is a real loss, and a MISMATCH.

`ReadBackPropertyTest` bends 14 kinds of claim, and requires that each makes an engine miss a row at least once.

A fault is returned beside the rows and not thrown, since it stops only some shards and an audit still needs the rows. The same
path carries every rule that is stricter than 0.3.0's: a batch that fails is converted again by the old rules.

## Cost

Nanoseconds for each archive row, by the method in [decoding-speed.md](decoding-speed.md). They are differences of two larger
numbers, and wander by about 20 ns on the wide tables.

| Dictionary entries | wide | 100 columns | invoices | whale |
|---|---|---|---|---|
| Each checked at its first use, by a byte of marks an entry (`8120352`) | 29 | 106 | 26 | 11 |
| **The whole dictionary once; rows only for a check that it fails** | 22 | 50 | 12 | 5 |

Marking looked cheaper, since it skips unused entries, but it touches every row: 4.5% of a whole run on the whale. The second
design also needs no memory. An unused entry still cannot refuse a file, since only the rows' own check does.

Share of a whole cold `verify` on four cores, by async-profiler, at a tenth of the benchmark's size:

| | wide | nested | invoices | columns | readings | tiny | whale | pages | blobs | audit |
|---|---|---|---|---|---|---|---|---|---|---|
| First design | 2.1 | 1.7 | 2.9 | 6.2 | under 1.5 | 3.0 | 6.4 | under 2.1 | under 2.1 | 2.6 |
| Now | 1.0 | 1.5 | 1.6 | 2.5 | 0.4 | 1.5 | 1.4 | 0.9 | 0.4 | 2.6 |
| Now, without the compiler's time | 1.3 | 1.9 | 2.1 | 3.4 | 0.6 | 2.3 | 1.8 | 1.2 | 0.6 | 4.0 |

**The goal of 2% is missed on two tables.** There the checks are the first to read values from pages that are far larger than the
cache. The hash would otherwise pay for some of those misses, but whole runs were too noisy to show how many.

| UTF-8, ns a byte | ASCII | Some accents | Japanese |
|---|---|---|---|
| Guava's `Utf8` | 0.24 | 0.37 | 0.72 |
| The JDK's decoder | 0.03 | 0.63 | 1.60 |
| ASCII blocks skipped, and a table-driven automaton | 0.03 | 0.37 | 0.31 |
| Words without branches, in two loops | 0.02 | 0.26 | 0.28 |
| **The same in four loops** | 0.02 | 0.07 | 0.07 |

C2 vectorises a loop only if it is short, and raising `LoopUnrollLimit` did not change that. Values that follow each other are
checked as one text, after their length prefixes have been overwritten with zeros.

## Every check

Query engines skip rows by a file's statistics, and depend on parts of a file that shardproof does not need. So it checks those in each
archive file: the whole footer, and the pages of the compared columns. A file is refused with the code `read-back`, for the shards whose
rows it holds, if:

- A row group's or page index's minimum or maximum leaves out a value. Deprecated bounds and those of INT96 count, since engines trust them.
- A bound has another width than its type, or is text that is cut within a character.
- A bound of a flat column of numbers, text, dates or times is marked as exact, though no row holds it. Beside an infinite bound that does no harm.
- A NULL count wrongly says that no row, or every row, is NULL. A version 2 page's own count may not say that none is.
- A row group's rows are not in the order that it declares for its first sorting column.
- A page index misplaces a page, a Bloom filter lacks a value, or the footer misplaces the dictionary or wrongly says that it holds all values.
- Text is not UTF-8, a value that is annotated as JSON is none or holds half a surrogate pair, or a decimal has more digits than its precision.
- A second schema in the footer, Arrow's, Spark's, Avro's or pandas', lacks or renames a column or would change its values. That is usual after one program
  has rewritten another's file. A type in pandas' schema does no harm if pandas knows it and every value fits it. The same goes for a deprecated annotation that contradicts the logical type, a damaged schema of Arrow, Avro or pandas, and a repeated key
  that gives another unit or calendar. A time zone that the JDK lacks counts as damage unless it has the form `Area/Place` and is no misspelling of a known one.
- The footer, the type of any column, a page's header, its encoding or its compression breaks a rule of the format that engines enforce.
- An uncompared column comes before a compared one whose name differs only in case, or stands where the file lacks that one. DuckDB reads the first for both names.
- A folder `name=value` that the pattern does not bind is named after a column, and a row holds another value.
- A column's folder is `name=null` in any letter case, which DuckDB reads as NULL. The spelling `%6Eull` is sound.
- A dictionary that no row uses, or a page without entries, is damaged.

What only one engine gets wrong is now [a warning](ordinary-files.md).

Write such a file anew, and keep the original until `verify` or `audit` passes. An audit names the file and still compares its
rows. But an archive file whose footer or page header lacks a required field, so that Thrift's own readers reject it, is `file-damaged`
in an audit too. None of these checks applies to a source file.

## Writers whose files are refused

| Writer | Affected values | Remedy |
|---|---|---|
| Polars 1.44 | Floats that include NaN, some decimals of over 18 digits, and now and then NULLs | Pass `use_pyarrow=True`. |
| Arrow's old LZ4, without Hadoop's framing | Any | Use another codec, or a current version. |
| DuckDB 1.5 | An ENUM whose first or last label is absent from a row group | Cast to VARCHAR. |
| DuckDB 1.5 with `PARQUET_VERSION V2` | 32-bit integers that differ by more than 2³¹ | Use V1. |
| Flink 1.20 | A map whose key is optional | Declare the key `NOT NULL`. |
