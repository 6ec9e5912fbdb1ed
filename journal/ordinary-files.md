# Ordinary files pass, with warnings

**Problem.** 0.8.0 refused an archive if any known engine could misread it. Of 84 equal archives that pandas, pyarrow, DuckDB, Polars and Spark wrote with their defaults, it refused 10, and nine of those follow
the format. With a row added to the source, all ten stayed REFUSED and listed no key. Meanwhile other archives passed in silence although engines misread them, such as Spark's instants of the year 9999.
So the refusals cost users much, and did not give what they promised.

## The rule

A plain archive is refused only if a reader that follows the format, and is given the job's types, could miss or change a value. A table is also refused if one of its engines gets other rows from a full read, or none.
All else is a warning. `Flaw.weigh` is the one place that decides.

## The trials

We read one-column files of pyarrow 25 and DuckDB 1.5 with five engines.

| Stored | Spark 4.1 | pyarrow 25, pandas 3.0 | Polars 1.44 | DuckDB 1.5 |
|---|---|---|---|---|
| INT96 of the years 1 and 9999 | Right | 1754 and 1816 | 2262 for both | Right |
| TIME 24:00:00 | Lacks every time | Out of range, and pandas fails | NULL | Right |
| Nanoseconds, UUID, FLOAT16 | Fails | Read | Read | Read |
| INTERVAL | Fails | Twelve bytes | Panics | Right |
| DECIMAL(50, 0) of 1 | Fails | Right | Fails | **16777216.0** |
| A colon in a local name | Fails | Right | Right | Right |

DuckDB's wide decimal was news to us, and 0.8.0 passed it without a word.

For tables we asked the engines again about all 372 recorded misreadings, and kept whether the scan or only a filter had failed. NaN, infinity, October 1582, UUIDs and a partition by a double fail only in filters.
The four that need an altered table (missing bounds, a reused name, narrow bounds and narrow summaries) were classed by their bug reports, and not tried again.
`EnginesReadBackTest` now asks the engines on every run about each recorded table that passes with a warning, and requires that their scans are right.

Reads alone were too little to ask. A later trial of deletions showed that UUIDs and a partition by a double [cost rows and values](bugs/warned-table-damaged-by-a-deletion.md), so those two refuse a table again.

## The design

| Decision | Options, and why |
|---|---|
| Warnings are a set beside the fault. | A fault that is marked as harmless would have needed no new plumbing. But a file's first fault ends its checks, so a warning would have hidden a wrong minimum behind it. `ReadBackTest.aWarningHidesNoFaultThatComesAfterIt` holds that. |
| A scan reports each flaw with its shards, and at most ten columns of a kind for a shard. | Naming files would grow with the archive and pass through the leader. One list for the whole archive would put a warning into the certificates of shards that it does not concern. |
| The certificate gains `warnings`, and keeps its type. | A new type stops old verifiers, which is right only when the claim changes. |
| A status reads the warnings from the certificate. | A field in the ledger's verdict would hold them twice. The price is that a certificate of 0.8.0, which a new reading only confirms, gains none. |
| The judge compares first, and applies the objection last. | Joining only plain shards was simpler. But a top-up beside an unsound file would then have had its released rows called extra. |
| Only `read-back` and `path-hidden` let keys be listed. | Under the other deferred faults the rows themselves are in doubt. A table's dead file in a plain folder would be listed as duplicates, and a repair by that list would damage the table. |

A second look at the other deferred faults left them without keys. Under `file-damaged`, the footer leaves out pages whose rows were not decoded. Under `value-invalid`, a value was read
only as an earlier release guessed it, for the sake of audits. Under `table-format`, nothing says which files count. Under `path-unmatched`, a row is inside the range for an engine and outside
it for us. That look also found a flaw: a scan reported only its first ten deferred faults, so ten hidden paths could conceal one of these, and keys were listed after all. The first of each code is now kept.

## Still refused, although the rule could be read to pass it

- A table that an engine cannot open, such as one with a negative decimal as a Delta partition. The failure is loud, but the table is then of no use to that engine, and `notReadBy` lifts the refusal.
- A generated Delta partition whose zone or expression is unknown. It misleads only filters, but nothing shows that it agrees with the rows.
- Deprecated bounds in the wrong order, which the format says to ignore. DuckDB skips by them, and so does our own search for rows to erase.
- An uncompared column whose name differs from a compared one's only in case, a folder `name=null`, and `//` in a path. Each name has two meanings.

## Cost

Speed was not measured. An INT96 column of a plain archive gets one more pass over its values or its dictionary. A file with a warning is now checked to its end, where the refusal used to stop the checks.

## Tests that the rule outdated

Each of these expected `read-back`, and now expects its exact warning and no fault.

| Test | Case |
|---|---|
| `ReadBackTest`, `TimeAsIntervalTest` | NaN beside bounds, October 1582, and 24:00:00 |
| `GuessedFolderTypesTest`, `ColumnSettingsTest` | A folder's text, and a colon in a name |
| `SecondSchemaTest`, `PythonFootersTest` | A type that pandas cannot parse |
| `DeltaReadingsTest`, `IcebergTrapsTest`, `EngineTablesTest`, `SeaweedCatalogTest` | Null, missing and narrow bounds, a reused name, NaN, and UUIDs |
| `EnginesReadBackTest` | A table that an engine misreads may now pass with a warning, if every scan of it is right. |

`JudgeTest` now expects a join beside a `read-back` objection, and none beside any other. The oracle's jobs no longer say `notReadBy: spark`.

## Every warning

| The archive has | Misled engines |
|---|---|
| NaN in a column that has a maximum | Filters of Spark and DuckDB |
| A day from 5 to 14 October 1582 | Spark's filters |
| A `string` that only a folder holds, and that looks like a number or date, as in `month=01` | All that guess its type |
| An INT96 timestamp outside 1678 to 2261, or the time 24:00:00 | pyarrow, pandas, Polars |
| An old day in the legacy calendar | All but Spark |
| Timestamps in nanoseconds, times, UUIDs, INTERVAL or 16-bit floats, or a colon in a local file's name | Spark |
| Decimals of over 38 digits | Spark, Polars, DuckDB |
| A type in pandas' schema that pandas cannot parse | pandas |
