# The leads on files, stores and tables

Readers and testers (models) listed these doubts about 0.7.0. This is what became of each.

| Lead | Outcome |
|---|---|
| An unnamed pandas index is given up. | [Fixed](bugs/unnamed-range-index-lost.md) |
| A redirected list of files can be cut in mid-name. | The manual now deletes by a saved list of JSON, which `delete-released` parses whole first. `WalkThroughTest` gives it a cut one. A list that a user redirects can still be cut by a power loss. |
| Statistics of uncompared columns are unchecked. | Fixed for [tables](bugs/uncompared-statistics-unchecked.md), [Parquet](bugs/uncompared-parquet-statistics.md) and [variants](bugs/variant-claims-unchecked.md) |
| So are a table's statistics inside lists and maps. | Not run. We know of no engine that skips by them. |
| `_last_checkpoint` is unchecked. | [Fixed](bugs/delta-hint-hides-rows.md) |
| So are a checkpoint's tombstones. | [Fixed](bugs/delta-removal-under-other-spelling.md) for the other spellings that Spark replays |
| So is a cut Delta commit without a `.crc`. | [No bug](what-engines-read.md#found-to-be-no-bug), by reasoning alone |
| A stricter rule that reuses a message escapes `ReaderVersionTest`. | Fixed: the test now hashes the code of the reader and of the table formats, without comments and layout. A digest of the outcomes on sample files would miss any rule that no sample meets. The rules for paths are not covered. |
| Another disk at the same mount point counts as the same place. | No bug for a copy of the files: with the archive replaced by its `cp -a`, `check` found the certificate void. A block copy was not tried. It has the same versions and bytes, so it is [an older copy](what-nothing-can-tell.md) that answers every request. |
| `bytesFetched` omits repeated requests. | [Fixed](bugs/repeated-reads-uncounted.md) |
| Spark's old timestamps mismatch in revised zones. | [Now refused](bugs/spark-revised-zones.md) |
| Seven stale schemas that Spark reads are refused. | No bug. We wrote seven such files. Spark 4.1.2 read all of them, and Spark 3.5.5 failed on each. |
| Equality deletes that match no row are refused. | No bug, by pyiceberg 0.11's source: it raises an error at any equality delete that it plans, whatever that matches. |
| Delta commits and position deletes lie outside the memory budget. | [Fixed](bugs/table-metadata-memory.md) |
| A table's listing is quadratic. | Merely slow, and not timed again |
| A lone worker on a stale copy is believed. | [Fixed](bugs/stale-worker-outruns-the-real-store.md), unless the only other worker is gone |
| `assume` overrides a gateway's times, or a replaced rule. | [Fixed](evidence-against-assumptions.md) |
| Suspicious names on MinIO pass. | [Fixed for sources](bugs/minio-folder-names-pass.md) |
| The cures for what can still lose a row are untried. | [One is built, and the others were tried or argued.](what-nothing-can-tell.md#trials-of-the-cures) |
| An audit passes after a column with a default is dropped. | No bug. After Spark dropped such a column, the audit passed if all rows had held the default, and failed if one had not. The job says what an absent column holds, and `certificate` binds that. |
| Spark fails on RLE booleans or Brotli in Iceberg. | [Fixed](bugs/table-encodings-and-codecs.md) |
| A filter loses rows by a generated partition, 1582-10-10, infinity or long strings. | Fixed: [partitions](bugs/generated-partition-unchecked.md), [the others](bugs/table-odd-days-and-partitions.md) |
| `= 0` misses -0.0. | [No bug](what-engines-read.md#found-to-be-no-bug) |
| delta-rs's timestamp partitions are refused. | They [pass with `timeZone: UTC`](../docs/tables.md#the-table-must-read-back), since Spark reads them in its session's zone. |
| If no worker can list, the JSON keeps an old VERIFIED. | No bug. With wrong keys and a changed archive, `verify` exited with 3, its `note` said that the stores could not be compared, `comparedAt` stayed, and no certificate was given. A verdict must outlast an outage. |
| A worker that dies while fetching ahead gets a sound file refused. | [Fixed](bugs/fetch-blames-the-file-before.md) |
| An empty batch without `_SUCCESS` passes. | [Fixed](bugs/empty-batch-passes.md) |
| Coordinated commits, wrong totals, and a catalog's expired token | Fixed: [commits](bugs/delta-coordinated-commits.md), [totals](bugs/iceberg-wrong-totals.md), [token](bugs/catalog-expired-token.md) |

## Found since

- pyiceberg misreads [a NULL list of structs](bugs/iceberg-null-list-of-structs.md), [a partition of zero](bugs/iceberg-zero-partition-is-null.md), [some defaults](bugs/iceberg-default-filter.md) and [narrow bounds](bugs/iceberg-widened-int-filter-fails.md).
- delta-rs misreads [a changed struct in a list](bugs/delta-list-struct-gains-field.md), [missing bounds](bugs/delta-column-without-statistics.md) and [a reused name](bugs/delta-reused-name-filter.md).
- [A key with a control character stopped the deletion](bugs/control-character-stops-deletion.md).
- [Three more tables](bugs/three-tables-fail-one-engine.md) made one engine fail, and so did [odd partition values](bugs/delta-partition-spelling.md).
- [A renaming stopped audits](bugs/evolved-table-stops-audits.md).

## The first testers' scripts

Of the 28 scripts on files and tables, 27 held, and so did 27 of their controls.

- `rot_seen_by_audit_stops_no_release` [takes requests about the bucket for reads of its file](bugs/rot-seen-by-audit-stops-no-release.md). A copy that waits for a real read held twice, and so did its control.
- The control of `delta_exists_default` adds a column, which is [now refused for delta-rs](bugs/delta-column-without-statistics.md). With `notReadBy: [delta-rs]`, the script and its control hold. `DeltaReadingsTest.aFieldsDeclarationIsHeldToItsRows` keeps both of its cases.

Another developer (a model) ran all of them again on reader 8, with the same outcome, and checked both judgements.

- In a trace of the first script, the request that it took for a read was `GET ?versioning`. Until `check` had passed, the rotten file got one HEAD and no GET, so nothing had seen its bytes. Its 54 "reads" are counted at the end. The copy that waits for a real read held, and so did its control.
- In the second script's control, delta-rs's `IS NULL` found none of the two rows that are NULL. So the refusal is right, and the table passed once that engine was ruled out.

The fuzzer ran 872,406 inputs in five minutes on two cores, without a failure.
