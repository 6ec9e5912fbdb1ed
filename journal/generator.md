# The generator computes rows and never stores them

## Problem

The scale tests need one shard of a billion unsorted rows, and 3 billion rows written by many machines at once. Both
need the same rows in two different layouts. The usual way, making the rows once and sorting them twice, would be a
larger job than the verification under test.

## Choice

A row is a pure function of (seed, workspace, index), and a file is a range of slots that map to rows.

- **Unsorted** is a Feistel permutation of a shard's slots, so it takes no memory. It can be inverted, which tells the
  injector which file holds a victim.
- **Sorted** needs random-looking UUIDs that rise with the index. The first 48 bits are drawn within a stratum for each
  document. That also lets a listed key be turned back into its row, which is how the offenders are checked when every
  row differs and no list of keys could be kept.
- **Sharding by document** would need a pass over all rows to find one shard's. So the shard is chosen first, and the
  UUID's low bits are adjusted until the modulus fits. The tests compute the modulus again in DuckDB.
- **Damage adds no file**, so a repair is a copy. A test holds that exactly the files named in `expected.json` differ.

The answer is derived from what the injector did. `GeneratorTest` holds it equal to what DuckDB finds in the files.

## Writer

The files come from parquet-java's column writers, called below its record API, with our own page compressor. An
encoder of our own was considered and not built. It would be faster on tiny files, but the verifier has a reader of
its own, and a writer of our own could share its misreadings of the format. parquet-java's dictionaries, statistics and
footers are also what benchmarks should meet.

The price is small for wide rows: 57% of the profile's samples were in native calls, which here are the codecs. For tiny
files it is real: 500,000 of them took 132 s of user time on tmpfs (with the profiler on), the top entries being buffer
allocation. They took 33 s of wall time there, against 70 s on ext4, so on a disk the file system costs as much again.
That puts 7 million at about a quarter of an hour on 8 cores (extrapolated), which was good enough.

## A wrong guess

The first payloads were JSON blocks with long fixed attribute lists and a vocabulary of 1,500 words. They compressed 5.3
times, against a target of 3 to 4, and would have made every benchmark read too few bytes. Shorter attributes, 8,000
words and a random 64-bit identifier in each block gave 3.5. A test now holds the size and the ratio.

## What is not realistic

Every document has 16 revisions, and by default the archive files of a workspace hold disjoint key ranges. Both flatter a
verifier that exploits key order; `--unsorted` and `--shuffle-archive` take that away. Each file has one row group.

## The kinds of damage

The table holds revisions of documents, in workspaces whose sizes follow Zipf's law. The source is written as RDS exports PostgreSQL, with
gzip and with UUIDs and timestamps as text. The archive has zstd, native types, and `workspace_id` only in the path. The same options give
the same rows on any machine. For other writers' files, use the [benchmark's workloads](../docs/performance.md).

`--kinds` deals these to the damaged shards in turn. No row is hit twice, and no file is added or removed.

| Reported as | Kinds |
|---|---|
| `missing` | `missing`; `lost-hour` drops an hour's rows. |
| `extra` | `extra` |
| `altered` | `altered` delays a timestamp by a microsecond; `null-to-empty`; `shifted-boundary` moves a letter to the next column; `swapped-values` exchanges two rows' payloads; `column-cut-short` halves a week's payloads. |
| `duplicate` | `duplicate-in-archive`, `duplicate-in-source`, `duplicate-on-both-sides`; `batch-written-twice` repeats up to 1,000 rows. |
| `misplaced` | `misplaced-in-archive`; `misplaced-in-source`, whose row is also `extra` in its own shard |

`shards` in `expected.json` has the shape of `verify --json`, without manifests. It lists every offending key, even beyond the cap, except
under `--damage every-row`, where it only counts them.
