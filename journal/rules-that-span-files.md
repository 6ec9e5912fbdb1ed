# Rules that span the files of a listing

## The problem

0.3.0 judged each listed file by itself. That passed an Iceberg table from which a partition had been deleted, an export
with a `_temporary/` folder, a batch without its `_SUCCESS`, and an RDS export whose report said FAILED. Each is a fact
about other files than the ones that are read. A listing has up to 120 million files and is made by workers, in ranges
whose bounds fall anywhere, so no process sees a whole shard's folder.

## Options

| Option | Why not, or why |
|---|---|
| Make the evidence a faulty file of its shard, and let the scan refuse | It is enough for `_delta_log/` inside a shard's folder. But one `_temporary/` concerns many shards, RDS's report lies above the shard's folder, and a missing `_SUCCESS` is no file at all. A cached scan would also outlive the evidence. |
| Send every source folder to the leader | It grows with the folders: a source that is partitioned by workspace has millions. |
| **Judge in the range, and send only what is still open** | Chosen. |

The first two were rejected on paper, and not built.

Both orders in which stores list keep a folder's files together. So a range has seen the whole of every folder except the
ancestors of its first and last file. It judges the others, and returns those few with five facts each, which merge by OR.
A range of 10,000 batch folders returns three. `ListingCheckTest` cuts each case into ranges of every length from one to
five files, shuffles them, and requires the same refusals.

## Above the top folder

`init` of 0.3.0 proposed an Iceberg table's `data/`, where the listing never meets `metadata/`. The first range of each
top folder therefore makes three short listings for each ancestor, and a source's makes two more for each of the nearest
three, for RDS's reports. A denied listing shows nothing, because policies often end at the job's prefix, and refusing
would stop every such job. What remains: a Delta table whose log may not be listed, and whose footers say nothing.

`_temporary/` above the top folder counts only across folders `name=value`, which one job writes together. Otherwise an
unrelated `/data/_temporary` would refuse every job on the machine. An empty local `_temporary/` is in no listing, yet
Spark leaves exactly that when it dies between two tasks, so each local source folder costs one `stat`.

## Matching names one at a time

The old matcher recursed over the whole pattern. With `{*}`, the ways to match one name would multiply with those of the
next. The new one matches a name, keeps only the different results, and goes on. That also says which folder failed, for
the refusal. `{*}` can give one source file two shards (`{*}-{shard}-{*}` on `db-2-03-x`), which no check of the job file
can rule out, so the listing refuses both.

Nanoseconds of CPU a file, best of 100 passes over 20,000 S3 paths, two runs each, on a busy 32-core machine:

| Step | 0.3.0 | First version | With literal names compared in place |
|---|---|---|---|
| A source file's owner | 134–154 | 401 (one run) | 138–140 |
| A source file's role | 146–169 | 506 | 214–215 |
| An archive file's role | 100–118 | 512 | 269–344 |
| `ListingCheck.visit` | | 120–148 | 60–113 |

The listing's share is about 13 core-seconds more for 120 million files, so it was left there.

## Two mistakes on the way

The first version looked above a top folder with the default identity, since only the top folder had a profile. On a
cluster with two accounts that asked the wrong store. It also took every failed listing there for a denied one, so a burst
of errors could have hidden a table's log. Only a denial counts now, and `PlannerOnS3Test` has both cases.

## When an export counts as unfinished

An export counts as unfinished, and its shard is refused whatever `skip` says, if:

- a `_temporary/` folder lies in the shard's folder, beside it, or higher up within the source's top folder or its partitions, or one
  that lies still higher holds a task's copy of the source's path;
- a subfolder, or a folder that `{*}` matches or leads to, holds no `_SUCCESS` at any depth, while one beside it does. One shard's own marker
  says nothing about another shard, but an unmarked batch of several shards refuses them all; or
- RDS's JSON files give the export or this table another status than `COMPLETE`, or mention neither.

## Columns in a source's folders

A source folder `name=value`, such as `region=eu/`, holds a column, whose values go when the files are deleted. If the job lists that column,
files may leave it to the folder, and a file that holds it must agree with the folder. There a float of 32 bits may be in its shortest form, and bytes
may be in hex, as text, or with DuckDB's escapes. Otherwise the shard is refused, unless the job leaves the folder out:

- The source's `uncompared` names it. `uncompared: [day=]` leaves out only the folders, where the files hold a compared column `day`.
- The pattern spells it out without `{*}`, as in `day=2027-01-03/shard={shard}/`. The certificate records that pattern.
  Such a folder gives its value only to a column that the files lack and that is not `optional`.

DuckDB takes a folder `name=NULL`, in any letter case, for NULL, and other engines for text. A file that leaves its column to such a folder is refused.
Rename the folder to `name=__HIVE_DEFAULT_PARTITION__` for NULL, or to `name=%4EULL` for the text.

A skipped file holds rows if it begins or ends with `PAR1`, unless its footer shows that it has none. An archive file is refused if it lies in NULL's folder for a key column,
or under an empty name as in `a//b`.
