# Trying to lose a row again, after the work on speed

This review is by a model that wrote none of the code (model-reviewed), and took about 40 minutes. It counts the same five losses as
[the last one](careless-operator-review.md), and aimed at what has changed since 0.4.0. Its scripts are not kept.

## What was found

All four are wrong advice, and all came from reading the rules and the tests' excuses. Each has a test that failed before its fix.

| Steps | What went wrong | Now |
|---|---|---|
| A row lies in another value's folder, and one read gives it that value, or puts it out of the range. | It was `missing`, and adding it left a hidden duplicate. | `misplaced`; see [hidden rows](hidden-rows.md) |
| One read gives a row another key, in a shard whose list is truncated. | The list could name the true key as `missing` or `extra`. | The key columns are read again. |
| A job lists a key as `altered`, and another job then releases that row. | The list stood, with no advice to keep the only copy. | It is void, and the next says to keep it. |
| A state from a backup lacks a release, and a new export has other content under a released key. | `altered`, with no advice | It says to keep it. |

The last two have one cause: the guards were written for `extra`, but repairing an `altered` key destroys a row just as well.
The random operator had found neither.

## What held

- **Values and old digests.** A script drew 216 tables of 3,000 to 20,000 rows and 6 to 16 columns, of every type, nested up to three deep. Runs of NULLs
  and of few or many distinct values changed in mid-column. pyarrow, Polars and DuckDB wrote each file with random encodings, codecs, page sizes and dictionary limits.
  For each table, the new build had to list exactly the 3 to 600 planted offenders with their columns, and pass the repair. Then 0.3.0 (flat types only) or 0.4.0
  released it, the source was deleted, and the archive was written anew in another way. The audit had to pass, and to fail after one value was changed. All did.
- **Vector kernels.** Tables of that size never reach them, since a process tries them only after 32 MB. So about 125 of the tables ran on a private
  build that takes them from the start. 35 ran on the code of the day's last changes to the hash.
- **Repeated keys.** In one shard of 12 million rows, keys were doubled on both sides: the first, the last, two at a row group's edge, 900 at random, and one 4 million times.
  They lay in one file or two, with new and inherited scans, and with a heap of 400 MB. Each list was exact.
- **A file that is parsed without a copy.** One byte of a 166 MB file was flipped at random through a mapping, which leaves its version alone. Of 14 runs, 9 were VERIFIED,
  each with the SHA-256 of the right content in its manifest. Three named the altered key, and two said `file-unstable`.
- **S3.** A proxy before MinIO cut about 800 connections and flipped 58 bits in 42 runs, over plain HTTP. 38 gave the exact answer. Four refused a shard as `file-unstable`, each after two flips.
- **Three versions in one job.** 0.3.0, 0.4.0 and the new build each released a shard with infinities and old dates, the first under Hive's NULL folder. The audit passed, also from a copied state,
  and failed for a changed value, the other infinity, and a duplicate. A VERIFIED of 0.4.0 that the new build released audits too, also from a bundle.
- **The random operator** passed seeds 0 to 5,999 on the final rules. Three ended early, in the one case that it still excuses.

## A wrong guess

Four early tables failed, with false-looking `altered` keys or "a page holds more values than its header says". DuckDB 1.5.1 had written zeros for
fixed-length bytes inside a struct that it took from Arrow, as pyarrow confirmed. The verdicts were right, and the script then avoided that case.

## Not tried

Clusters, TLS, a remote file above 128 MB, a store's checksum on MinIO, damaged Snappy streams, and the removal of evidence, which was only read.
