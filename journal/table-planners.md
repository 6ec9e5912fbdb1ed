# Planning Iceberg and Delta tables

[table-wiring.md](table-wiring.md) says how jobs reach these planners, and has later figures. [what-engines-read.md](what-engines-read.md) tried the engines later, and
overturned some choices below, such as reading a widened bound both ways.

## The problem

A table's rows are not its folder's. Its metadata says which files count, which of their rows are deleted, and which stored field is
which column. Engines also skip files by the metadata's statistics, so a table can hide rows whose files are sound. We must read what an
engine reads, and refuse whatever two engines would read differently.

## The shape

Each planner reduces its metadata to one `TableFile` for each data file: the table's UUID, the binding of the job's columns, the record
count, the deleted positions, and the claims about each field. That is the [split's details](input-seam.md). All that follows is shared:
`TableRows` masks the deleted rows, `ClaimCheck` and `FileCounts` hold the claims to the rows, and `format.parquet.TableMatch` finds fields.

| Decision | Options, and why |
|---|---|
| Rows are masked outside the Parquet reader. | The reader gained only `Batch.firstRow`. A batch without deletes passes through in its stored shape, and one with deletes is gathered into plain vectors. Masking inside the decoders would spare that copy, but would touch every encoding. |
| The binding holds only the job's columns. | Hashing the whole schema would have every file read again when an uncompared column comes or goes. |
| Claims are checked in the table's type. | The job may read a text as a number, and "10" lies before "9". Such a column is read a second time, in the table's type. Doing that for every column would be simpler, and would decode everything twice. |
| Counts are added up across threads. | A large file's row groups are shared among threads. Checking counts only in unshared reads would make a refusal depend on the number of free cores. |
| A partition value is a claim too. | Engines prefer the metadata's value, and we read the stored one if there is one. Since a difference is `read-back`, the two cannot disagree unnoticed. |
| The job's `defaults` do not apply to a column that the table has. | An engine shows NULL or the table's own default there. |
| A part names its state by files and a digest. | `ManifestFiles.encode` would give 2.6 KB for each manifest, and every part would also carry all delete manifests or later commits. A part is now 320 to 400 bytes, and a worker reads the shared state once. |
| We match Iceberg's deletes ourselves. | The library's `DeleteFileIndex` is not public, and its scans do not show a manifest's counts. |
| The library gets bytes that were fetched already. | Whatever it throws is then the file's fault, and never an outage. |
| Versions come from listings that skip ahead. | `Store` has no request for one file. A listing starts just before the next wanted file, and starts again after 1,000 unwanted ones. |
| Kernel, the second oracle for Delta, runs in Spark's JVM. | As a dependency of the tests, its default engine would add 50 MB of Hadoop. Spark runs anyway to write the tables, and its Delta connector brings Kernel's jars. |

## Figures

These are from one JVM with a heap of 2 GB, the release's jars and no Hadoop, on a machine with a load of about 40 on 32 cores. The tables
have a million empty local files in 1,000 folders, with statistics for nine columns and no deletes. The times include looking up each
file's version, and writing and hashing its details.

| Table | Metadata | Parts | Snapshot, cold | One thread, warm | Eight threads |
|---|---|---|---|---|---|
| Iceberg, 125 manifests | 172 MB | 25 | 1.4 s | 26 s, 28 CPU s | 8.0 s, 54 CPU s |
| Delta, one checkpoint of 20 row groups | 295 MB | 20 | 1.4 s | 33 s, 33 CPU s | 7.0 s, 41 CPU s |

That is four times the prototypes' 7 to 8 CPU seconds, which only parsed the metadata. Nothing was profiled or tuned, and planning was not timed on S3.

A scan of 3 million rows in nine columns, with its SHA-256, took these CPU times in four warm runs that alternated with a plain folder's:

| Check of the bounds | Folder | Table | Ratio of the sums |
|---|---|---|---|
| Encode each value, and compare it | 0.90 to 1.07 s | 1.64 to 2.05 s | 1.86 |
| Compare its first two words, and encode only if they do not decide | 0.90 to 1.03 s | 1.02 to 1.21 s | 1.13 |

The goal is 1.1. Floats, decimals, fields of structs and partition columns still take the slow way, and were not in this table. So do
structs that have gained or lost a field, which are assembled one value at a time.

The library adds 14 MB to a release. That includes `snappy-java`, which Avro needs for manifests in that codec; no test has one.
Spark writes 22 tables and reads 24 in one run, which took 70 s on two busy cores. The three tools take 3.5 GB and install in about 45 s.

## Traps

Each trap of the design has a test in `IcebergTrapsTest` or `DeltaTrapsTest`. Since those match only codes, their messages were read
once, to see that each is refused for the reason in its name. One was not, and got a test of its own. These traps are new:

| Trap | How we know | Defence |
|---|---|---|
| Spark reads a Delta log compaction in place of its commits. We first ignored these files, since the protocol lets readers do so. | With a compaction that omitted a file, Spark gave 20 of 30 rows. | The log is replayed once more with each compaction, and a difference is `table-damaged`. |
| Iceberg's split offsets decide where Spark starts to read a file. | With a first offset near the file's end, `SELECT *` gave no row, and `count(*)` gave 1,000. | A first offset after byte 4 is `read-back`. That is stricter than Spark, which goes by a row group's middle. |
| A catalog that takes over a table leaves its version hint as it was. | Reasoned | A catalog's metadata file beside a hint is `table-unsupported`. |
| Engines differ on a struct of which a file has no present field. | Reasoned | `table-unsupported` |
| A file may store another type than the table's, which the job's type happens to accept. | Reasoned | `read-back` |
| After a float is widened, Delta's old bound `0.1` lies below the stored value. | Reasoned | With `typeWidening`, a double's bound is read both ways, and the wider counts. |
| The last commit is lost, and its `.crc` is left. | Reasoned | `table-damaged` |

deltalake 1.5.0 wrote a file that our check of page indexes refuses as `read-back`. Each of its lists held one value and one NULL, so a
page had as many NULLs as rows, and the writer seems to mark such a page as all NULL. A plain folder gets the same refusal. We did not test
whether an engine loses rows by it, and the test's lists now have two NULLs.

## What is not checked

- Claims about columns that the job does not compare, and about values within lists and maps.
- A cut Delta commit that has no `.crc` of the latest version, and a `.crc` of an earlier one.
- The copies of a checkpoint's actions in `_last_checkpoint`, the list of files in a `.crc`, and tombstones within a checkpoint.
- Metadata is read once, without the second read that data files get. Only resolving the table again covers that.

Equality deletes are refused by their partitions and sequence numbers alone, even where statistics show that they match no row.
Glue and S3 Tables are untested. Signed requests were tried only on SeaweedFS.
