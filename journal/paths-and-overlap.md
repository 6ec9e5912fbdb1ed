# Deciding overlap on text

Two mistakes in a job file can destroy data. A source compared with itself verifies. And if two shards share a folder,
releasing one deletes the other's rows. A job also arrives as JSON on a node that may not see the same disks, so the
check has to work on text alone. These were design choices, not measured trials.

- **One spelling a folder.** The job file resolves links, `.` and `..` down to the top folder, and `Job` refuses the
  dots and empty names that are left. `Path.toRealPath` fails once a folder is gone, and a job must read the same after
  its source is deleted, so links are followed by hand, dangling ones too. Bind mounts, hard links and two names for one
  bucket are not seen.
- **Leading zeros.** `{shard}` matches any number of them, so a shard's folders are an infinite set. With the zeros
  stripped from every number in the path, sharing becomes a prefix test. That is complete only if `{shard}` touches no
  digit (`1{shard}` matches `101` for shard 1), so such patterns are refused. The price is that literal folders `a/01/`
  and `a/1/` cannot serve two shards.
- **Passed-over files below `_temporary/`.** A `_SUCCESS` or `.x.crc` is passed over there too, empty or not. In the
  archive that can only leave rows uncounted, which is a mismatch, and any real data file beside it still blocks every
  shard. Folder markers must be empty, since nothing writes content into one on purpose.
- **A path that fits twice**, as `a--7` fits `{title}-{id}`, is a fault rather than a guess.

## What each listed file is

The first row that applies decides. A refusal in the archive stops every shard, since any file could hide a second copy
of any key.

| File | In the source | In the archive |
|---|---|---|
| A symbolic link, pipe or device | Refuses the shards that it could lead to | Refused |
| A log file of Iceberg, Delta or Hudi | Refuses the table's shards | Refused without [`format`](../docs/tables.md) |
| An empty folder marker (`name/`, `name_$folder$`), `_SUCCESS`, `.*.crc`, or RDS's `export_info_*.json` and `export_tables_info_*.json` | Passed over | Passed over |
| One that `skip` names | Passed over, unless it holds rows | The same, unless the name is hidden |
| One that the pattern does not match | Reported by name | Refused |
| One that matches in two ways | Refuses those shards | Refused |
| One with a hidden name (starting with `_` or `.`) below the matched folder, or as a `{column}`'s value | Read | Refused, because query engines skip it and clean-up jobs delete it |

An export counts as unfinished, and its shard is refused whatever `skip` says, if a `_temporary/` folder belongs to it, if one of its folders lacks the `_SUCCESS` that another has,
or if RDS's JSON files do not call it `COMPLETE`.
Table logs and RDS's files are looked for above the top folder too. If the credentials may not list there, `check` and `release` refuse.

Symbolic links down to the top folder are resolved when
the job file is read, so repointing one changes the job.

An archive is taken for its own source if the two folders overlap through any mount, or if a file with one name has the same local version on both
sides, as over NFS. A file system's snapshot of the source is therefore refused as an archive. Where a gateway or a mount could serve one side as the other, files with equal SHA-256
pass only on [the operator's word](../docs/stores.md#which-stores-are-believed).
