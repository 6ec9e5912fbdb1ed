# What engines read from a table

## The problem

0.7.0 promised to compare what a query would see. But it accepted a stored type by arithmetic on widths, dropped whatever a schema said beside the type, and took the kinder of two
readings where engines differ. Testers (models) released fifteen tables from which Spark or delta-rs read other rows, or none. The one cause was that the unknown counted as harmless.

## The trials

`tools/lakehouse/read_back_cases.py` makes about 1,000 tables of one column each. Some import a file of pyarrow's under each table type that might take it: with a dictionary, without one, and
inside a list. Others try each encoding and codec. The rest are written by each engine with its defaults, from everyday and odd values, with and without partitions. Spark 4.1.2, pyiceberg 0.11.1
and both readers of delta-rs 1.5.0 then scan each table, and look up each value by a filter. `src/test/resources/misread-tables.txt` records every failure.

Reasoning would have missed most of the results:

| We guessed | The engines showed |
|---|---|
| Text and bytes are interchangeable. | They are in Delta. In Iceberg, both engines fail on either under the other's type. |
| Spark reads the same encodings in both formats. | It fails on RLE booleans only in Iceberg, and on byte stream split only in Delta. |
| A small unsigned integer fits an int. | In Iceberg, Spark reads it only without a dictionary and outside lists. |
| UUIDs are cured by dropping the table's bounds. | Spark then skips the row group by Parquet's statistics, in the same signed order. Both must go. |
| NaN is only a matter of the log's bounds. | Parquet's maximum hides it from both of Delta's engines too. Spark logs NaN as the bound, and delta-rs then misses every other row. |
| Engines allow for a cut upper bound of a text. | delta-rs does not. Both writers raise the bounds that they cut, so nothing needs the allowance. |
| A partition value is harmless. | pyiceberg misses a double such as 0.1, Spark fails on `fixed`, and delta-rs spells -70.50 as `-70.-50`. |

The trials had faults of their own. A list in the two-level layout read well while its file had one row, so lists now have three. Two rounds of delta-rs's failures on timestamps came from our own literals.
The tables are still tiny. So 447 of the imports were also scanned once with 11,000 rows in small pages, which showed no further failure.

## The design

| Decision | Options, and why |
|---|---|
| `StoredForms` lists what is accepted. | Mending the arithmetic would have left the next unknown form passing. Only decimals keep a rule, since they have too many types to list. |
| Nearly every new refusal is a deferred `read-back`. | A refusal while planning is simpler, but would stop the audits of shards that 0.7.0 released. So a flaw in the metadata travels with its file. Only a log whose rows are in doubt is refused whole. |
| `archive.notReadBy` names one engine. | An entry under `assume` was the other option, but an edit of those has no file read again, and this one must. A switch for each trap would let an operator wave through a real loss. One engine must remain. |
| Unknown field metadata is refused only under `delta.` and `__`. | Users and connectors put notes there, such as `comment` and `scale`. Refusing all unknown keys would refuse everyday tables. |
| pyiceberg's files are known by their names. | Field ids on every column were the other sign. But Protobuf and Thrift exporters write ids too, so that needed a new setting to overrule it. A renamed file is no longer one that the table names. |
| The suite asks the engines for one table in 23. | Spark took 12 minutes for all of them on a busy machine. Every run holds the product to the whole record, and `-Dengines.every=1` holds the record to the engines. Do that after raising an engine's version. |

The reader's version rose with this work. Kept plans, listings and scans all depend on it, and no earlier verdict passes the gate. We checked that by hand on a state of 0.7.0 with a table in milliseconds:
`check` and `release` asked for a new `verify`, which refused the table. A shard that was already released got no certificate, passed its audit with a remark, and passed without one after the cure.

## Cost

Speed was not measured. A date or timestamp in Delta gets one more pass over its stored values. A `CHAR(n)`, and a nested column with a required part, are encoded value by value. So is a UUID that has bounds, unless Spark is ruled out.
An Iceberg table with random UUIDs is now refused by default, and so is a Delta table with NaN.

## What the trials missed

No trial altered a table, or put a struct inside a list. A tester (a model) who did both found seven more misreadings, which [the leads](leads-of-files.md#found-since) list.

## Found to be no bug

- Spark's `v = 0` misses -0.0 in Iceberg. It misses it in the source's plain Parquet file as well, so the table gives what the source gave.
- By reasoning alone: engines read a Delta commit that is cut at a line's end as we do, so the comparison sees any row that it loses or brings back.

## Every case

In 0.10.0, a table's file is refused as `read-back` in these cases. The table stood in the manual, but each refusal gives its own line of it.

| The file has | Misled engines | Cure |
|---|---|---|
| A stored type, list layout, encoding or codec that has not been shown to work, such as milliseconds in Iceberg, or Brotli | Any | Insert the file's rows through an engine, and take the imported file out of the table. |
| A NULL in a `NOT NULL` field | All | Drop the constraint. |
| An INT96 timestamp outside 1678 to 2261, such as 9999-12-31 | delta-rs, pyiceberg | Rewrite it with `spark.sql.parquet.outputTimestampType=TIMESTAMP_MICROS`. |
| A Delta bound that delta-rs cannot parse, such as the year 10000 | delta-rs | Leave the column out of `delta.dataSkippingStatsColumns`, and have Spark rewrite it. |
| A column name in another case, or an old day in the legacy calendar, in Delta | delta-rs | Have Spark insert the rows anew. |
| A short text in a `CHAR(n)`, or no values for a column with a default, in Delta | Spark | Insert the rows anew, into a plain column. |
| A Delta partition value that is empty, or an instant without a zone, as delta-rs writes it | Spark | Have Spark load the rows. |
| A generated Delta partition that differs from its expression, or whose expression is unknown | Spark | Load the rows into a table in which it is a plain column. |
| A NULL in place of a list or map of structs, which is read as an empty one | pyiceberg | Keep the column as JSON text on both sides. |
| No values for a partition that is zero, false or empty, or for a default that is a date, time or `float`, or lies in a NULL struct | pyiceberg | Have Spark rewrite it. |
| A struct in a list or map that has since gained or lost a field | delta-rs | Have Spark rewrite it. |
| UUIDs with bounds or a partition in the table, [by which](bugs/uuid-range-drops-a-file.md) a `DELETE` drops rows that it does not select | Spark | Turn off the column's statistics, and have Spark rewrite it. |
| A partition by a negative decimal in Delta, or in Iceberg by a `fixed`, or by a `double` that a deletion would round | One each | Partition by another column. |
| A Delta partition value that is not spelt as one of its type, such as `1.5` for two decimal places | delta-rs, and often Spark | Have Spark insert the rows anew, and then write a checkpoint. |
| A Delta partition outside the years 1 to 9999 | delta-rs | Keep such values in a column of text. |
| A Delta log that still names a removed file with an unfit partition value, as after `REPLACE TABLE` has changed the column's type | delta-rs | Have Spark write a checkpoint, as it does after every tenth commit. |
| A Delta log whose latest checkpoint exists both whole and in parts | delta-rs | Delete `_delta_log/_last_checkpoint`. |
| A Delta deletion vector, and several row groups or over 8,192 rows | delta-rs | Run `REORG TABLE … APPLY (PURGE)`, and turn the vectors off. |
| Iceberg deletes beside a partition that is NaN, deletes from before the file was added again, or a Puffin file that is damaged outside its live vectors | pyiceberg | Have Spark rewrite it. |
| No ids, and a column or field that the name mapping lacks | pyiceberg | Have Spark rewrite it. |
| A renamed or replaced field of a struct that lies within two lists or maps | pyiceberg | Have Spark rewrite it. |
| A reserved column name, or two names that differ only in case | Spark | Rename the column, and follow that in `names`. |
| A struct whose only stored fields are identity partitions, all NULL | Spark | Partition in another way, as by buckets. |

What misleads only a filter gets a [warning](../docs/parquet.md#warnings). In Delta, that is NaN or infinity beside bounds, a day from 5 to 14 October 1582, missing bounds after `ADD COLUMN`, and a name that a renaming has reused.
In Iceberg, it is bounds from before a type was widened.
