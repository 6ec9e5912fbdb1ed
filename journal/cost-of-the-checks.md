# What the checks of 0.6.0 cost

A file that no [store's checksum](../docs/stores.md#what-a-read-guarantees) covers, as every local one, is fetched and hashed twice, the second time from the disk.
The gate reads local source files again, and archive files are held to more checks. Both versions ran three times in turn on 32 AMD EPYC cores, with `--state`
and on the default `cluster up`, on the local set of `generate --rows 30000000 --workspaces 30000 --shards 150 --seed 1 --damage none` (8.7 GB in 31,000 files). The table gives medians and ranges.

| | 0.5.0 | 0.6.0 | Ratio |
|---|---|---|---|
| First `verify` with `--state`, in seconds | 6.8 (6.3–6.9) | 8.2 (8.0–8.2) | 1.21 |
| Then `verify --release` of all shards, in seconds | 3.8 (3.2–4.2) | 4.5 (4.4–5.0) | 1.18 |
| First `verify` on a cluster, in seconds | 7.7 (7.5–8.6) | 10.5 (10.2–13.3) | 1.37 |
| Then `verify --release` on it, in seconds | 5.9 (5.5–7.0) | 7.6 (6.0–9.8) | 1.30 |
| CPU seconds of all four, with the cluster's start | 338 (321–346) | 410 (386–438) | 1.21 |

The figures include two more flushes for each commit under `--state`. They also include that a cluster lists every range three times, that each command makes a trial start of the JVM, and that each check has
every worker look at the input once more. A slower disk pays more. Nothing was timed on S3, where an object without a checksum is downloaded twice, and a check
can cost one HEAD for each of its shard's archive files. Nor were these costs timed:

- If one side is local and the other on S3, a check makes one more pass over the archive's manifest.
- On MinIO and SeaweedFS, a listing [looks for hidden files](../docs/stores.md#which-stores-are-believed), which can take a request for each file or folder.
- A large remote file takes up to twice the requests. Jobs of about 1,000 columns, or of more than 3,600 shards, run fewer tasks at once.
