# What else a footer says, and who believes it

**Problem.** Nine small jobs from real writers showed 0.6.0 wrong in both directions. Five were VERIFIED though a column lay only in pandas' footer,
Trino's timestamp was two days off, Spark read NULLs by a stale schema, pyarrow could not open a map, or Spark skipped the file. Four sound ones were refused or
mismatched. All nine now get their right answers. The common cause was that the reader took the file's own schema for the whole truth, and a key for its writer.

## A value that only the footer holds

pandas stores no column for an index of evenly spaced integers. It notes the two ends and the step.

| Option | Result |
|---|---|
| Refuse such a source | Safe, but the only way on is `uncompared`, which loses the column. |
| **Make a named range a column of the source** | An unlisted one is refused like any other, and a listed one is counted out and compared. |
| Do so for unnamed ranges too | Every slice of a frame has one, such as 100 to 199, so nearly every chunked export would be refused for its row numbers. |
| Do so in the archive too | DuckDB, Spark and Polars do not see the column, so the archive has not kept it. |

So an unnamed range was given up without a word, until [we chose the refusal after all](bugs/unnamed-range-index-lost.md). A range whose length is not the file's is a column without values: pyarrow ignores it in one file, but
such notes are left by splitting one frame into files. The note is also looked for inside `ARROW:schema`. Ranges from pandas 3.0.6 were read as it wrote them, through both
pyarrow and fastparquet.

A Spark interval is the same kind of case: a bare integer whose unit only Spark's schema gives. It is now no `int`, as Arrow's durations already were not.

## A second schema

The rule is one: each schema that some engine believes must name every compared column, and give it a type that keeps the stored values. Spark's and Avro's
are parsed into one small tree, `DeclaredType`. Members that the file lacks are allowed, because a column that was left to the path is one.

Spark 4.1.2 was run on 15 stored types under 16 declared ones:

| Spark | Files | Passed here | Refused here |
|---|---|---|---|
| Reads the same value | 33 | 26 | 7 |
| Reads another value, without an error | 16 | 0 | 16 |
| Fails | 191 | 0 | 191 |

The seven are integers declared as doubles or decimals, and a decimal declared with a greater scale. They stay refused, since the schema is stale all the same,
and we take it that Spark 3, which lacks these widenings, fails on them. Sound files passed: 27 types from Spark in its standard and legacy layouts, pyarrow's rewrites of those,
a user-defined type, and nine shapes of frame from pandas.

**A wrong guess.** I took Avro's union of one type for that type. parquet-avro 1.16 stores it as a group of one member, and the first version refused its own files.
Only running the real writer showed that. Avro's reader was not run, so its rule rests on its documented names, aliases and promotions.

## Calendars

Trino sets `writer.time.zone` so that Hive reads its files, but counts days as ISO does. A search of public code found the same key in other loaders that
write through parquet-java. So the key says nothing of the calendar. Hive's now applies only to a file with Hive's other key, or by parquet-java with no other model's name.
Trino's is ISO, and for any other writer a value before 1582-10-15 is refused. Hive before 3.1.2 sets no key, and its files are still read as they are stored, as every other engine reads them.

This changes the hash of values that 0.4.0 to 0.6.0 read, so `Meanings.UNTIL_0_6` keeps their reading. Trying it for every digest would have needed no record of the reader. But then
an archive that Trino shifts by two days after a sound release would pass its audit. So it is tried only for digests that an earlier reader made.

That is not enough by itself. A trial showed that a release which 0.6.0 gave wrongly still prints its remaining source, and that Trino can shift the archive of a sound one after the upgrade, unseen. One digest cannot
tell these from a sound release whose two sides Trino wrote. So a proof that rests on the former reading alone must be named, and must stop further deletions.

## Variants and geometries

Comparing variants by meaning needs a decoder for the binary form and for shredding, and a decision on whether a variant's 1 equals its 1.0. Comparing geometries needs equality of
coordinate systems, which PROJJSON spells in many ways. Both are refused by name instead, which also covers Spark 4.0's unannotated variant and GeoParquet's plain bytes.
That costs something: two GeoParquet sides with equal bytes used to verify. They did so even if the archive had lost the coordinate system.

## The rest

- An optional map key stops pyarrow from opening the file, whichever column has it. So this check, and that of invalid types, now covers uncompared columns.
- Spark's filter for names has one rule beyond `_` and `.`, the ending `._COPYING_`. Such a file is still read, so that its release can be audited.
- The order of time for INT96 is accepted on INT96 alone. A still newer order stays refused, since its bounds cannot be checked. So do ALP and timestamps of 12 bytes.
- RDS's note on a database has no status. It now gives way to a COMPLETE table within that database. A note on the table itself, or a database without that table, still refuses.

## pandas' types

pandas keeps an interval's closed side only in the footer, so that type is refused by name.

pandas also casts each column to the type that its note names, and pyarrow keeps the note when it replaces a column. The first rule held only `IntN`, `UIntN` and `FloatN`
to the stored type. It was wrong both ways: `timestamp[s][pyarrow]` over 1,500 ms passed though pandas cannot open it, and `Int32` over small 64-bit values was refused.

| Option | Result |
|---|---|
| Hold every type to the stored type | It refuses files that pandas reads well, such as its own with an explicit `schema`. |
| Judge by the statistics | They cannot show that a time is whole seconds, or that a double is a float. |
| **Try the cast on each value** | The values are decoded anyway, and a type that equals the stored one costs nothing. |

The list of names is closed, because pandas cannot open a file whose note has a name that it does not know, even for a column that is not asked for. That refuses
some of pandas' own files, such as those with `decimal128(3, 2)[pyarrow]`. Reading pyarrow's source showed two more casts that no trial had found: a zone that differs from Arrow's
goes by way of nanoseconds, and a frame with numbered columns has every added column's name parsed as a number.

`PythonFootersTest` holds the rule to pandas 3.0.6 on 1,311 files, and they agree on each. A column of only NULLs under a type of another kind is refused, though pandas
can cast some of those. pandas' other engine, fastparquet, was not run as a reader.

## Two refusals that were needless

- `set_index(drop=False)` leaves a range that is named after a stored column. The frame may have changed that column since, so the name proves nothing. The column is now decoded
  once more and compared with the range, and only a difference refuses the file.
- parquet-rs marks a page of lists as all NULL if it has as many NULLs as rows. No engine lost a row by it in 25 queries. The mark is now ignored on a list's page
  whose own count of NULLs contradicts it. parquet-java's `contains` filter, which Spark does not use, was not tried.

## Still open

Spark cannot open a local file with a colon in its name, so such a file is refused. Whether that holds on S3 was not tried.
