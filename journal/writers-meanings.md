# What a footer says about values

**Problem.** 0.3.0 took a stored number at its face, or refused it. Sample jobs showed both going wrong: 5,000 s passed against
5,000 ms, a second file appended to the first passed unseen, and Hive's and Spark's old dates and DuckDB's infinity failed.

**Units in `ARROW:schema`.** Normalising a duration to nanoseconds would change the hash of a value that 0.3.0 read. So such a
number is refused as an `int`, and read as a `time` or `timestamp`, which 0.3.0 refused.

**Infinity and Hive's dates** cannot both keep their hashes and equal their texts. One scan of the archive serves all shards, so the
choice cannot follow the shard. It follows the job: one with a release by 0.3.0 keeps the former meanings. That is safe, since a
finite reading of infinity only mismatches, and a raw Julian date then refuses the unreleased shards. In nanoseconds, the greatest
number is also pandas' `Timestamp.max`, so it is infinity only in DuckDB's own files.

**Spark's calendar** is undone with the JDK's two calendars, not with Spark's tables. Against `RebaseDateTime` of Spark 4.0.1:

| | Compared | Differ | Refused |
|---|---|---|---|
| Every day from the year 1 to 1696 | 619,200 | 0 | 12, the leap days that only the Julian calendar has |
| Random instants before 1906, in every zone | 181,200 | 10,600 | 1 |

All differences lie in 38 of the 604 zones, and not in UTC. Spark's tables are frozen, and we take it that those zones' local mean
times have been revised since. Such a value gives a MISMATCH. Hive's rules come from reading its source, and were not run.

**Unlisted pages.** Requiring every byte to be accounted for would refuse sound files: writers leave padding, copies of metadata and
earlier footers between chunks. So gaps are searched only if the footer's lengths do not add up, and only a page header counts, at
a gap's start or after `PAR1`. If the second file is the longer one, its footer points into the first and the pages fail to decode.
The whole file is then searched for the seam, to give the true cause.

**Slips.** A version 2 header's NULL count is no longer read. DuckDB 1.3's spare run proved to be a copy of the run before it, so only
such a copy passes. 128 files from DuckDB 1.3.2, with NULLs and lists, of 255 to 10,240 rows, are all read.

## Former readings

Before a loss is reported, an earlier version's release is also tried as that version read it. Up to 0.6.0, that gave Trino's old timestamps Hive's calendar.
0.3.0 also differed in infinity, old dates, Hive's NULL folder and the order of columns. Every order of up to 8 columns is tried, and of up to 100 each single move or swap. For any other, run `verify` once with that order.

## The edge cases

A column of NULLs may have any type. Nothing is guessed or rounded, so these are faults:

- A bare integer as a date or time, and unannotated bytes as a number, unless the job gives a [unit](../docs/job-file.md#settings-of-one-side).
- A DATE as a `timestamp`, a text column as a `float`, and a number whose unit only Arrow's or Spark's schema gives as an `int`.
- Zone names, a leap second, an integer outside its declared width, and MySQL's `0000-00-00` unless `nulls` names it.
- A VARIANT, GEOMETRY or GEOGRAPHY column, GeoParquet's included, as any type. Equal variants have different bytes, and only the footer
  names a geometry's coordinate system. Write a variant as JSON text, and a geometry as text or bytes that include its system.
- An interval of pandas, since only the footer says which of its ends belong to it.

The same rules hold for an array's elements and for the names of folders. A `float` in such text stands for a double, so `{0.1}` differs from
the 32-bit float that is nearest to it.

**Infinity.** The greatest DATE or TIMESTAMP and its negative, as DuckDB stores them, equal the texts `infinity` and
`-infinity`. In nanoseconds this holds only for DuckDB's own files.

**pandas' index.** pandas keeps an index of evenly spaced integers only in the footer. In a source, such an index is a column like any other if it has a name.
The job need not list one that repeats the stored column of that name in every row.
In the archive it counts for nothing, since no other engine reads it.

**Old dates.** Hive, and Spark in its legacy mode, use the Julian calendar before 1582-10-15, and Spark uses other zone
offsets before 1900. Such values are read as the writer meant them. They are faults if the footer does not name the calendar
or the zone, or if it has Hive's `writer.time.zone` from a writer that is neither Hive nor Trino. In a few zones, whose early history has been revised since Spark recorded it, they give a MISMATCH.

## Four writers, in full

- **DuckDB** stores `infinity` as the greatest date or timestamp, which is understood. Version 2.0 writes each 24 hours of an interval as a day, which gives a MISMATCH, so cast such a column to text.
- **pandas** can keep an integer index only in the footer. It counts as a column in the source, but not in the archive, since no other engine reads it.
  Without a name it is called `__index_level_0__`, and the job need not mention it if it counts the rows from 0.
- **Polars** stores its `Int128` as 16 plain bytes, which no other engine reads as a number, so it is refused as one. Cast it to `String` on both sides, and give it the type `decimal`.
- **Hive and Spark** may write old dates in the Julian calendar. These are read as the writer meant them, and refused if the footer does not name the calendar or the zone. So are instants before 1900 in the few zones, such as CET, that have been revised since Spark recorded them. Write those with Spark's rebase modes set to `CORRECTED`.
