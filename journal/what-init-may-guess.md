# What init may guess

## Types

0.3.0 let a declared type on either side win over text on the other. An archive that had turned `00501` into 501 then
passed, although the zero was lost. A guess that is too strict costs a refusal and an edit; one that is too lax costs data.

| Rule | Result |
|---|---|
| Always the source's type | Safe, but RDS exports `uuid`, `numeric`, `timestamptz` and arrays as text, so no RDS job would be right unedited. |
| Another type if printing the value gives the very text again | Fails on `2024-01-01 10:00:00+00` and `1.50`, which are all that PostgreSQL prints. |
| **Another type if all texts share one style that holds nothing beyond the value, and no two are the same value** | Chosen. It takes `+00` and `1.50`, and keeps `+05:30`, `00501`, `T` beside `1`, and `1.1` beside `1.10` as text. |

No sample shows that text is `jsonb`, since `json` looks alike and its spacing is content. Only RDS's
`originalTypeMappings` decides that. Its shape was taken from public programs that read or imitate it, not from a real export.

## Paths

0.3.0 wrote `year={workspace_id}`: the files lacked that column, so any number fitted it, and the first level won. Now every
level is scored against every column, and the strongest evidence binds first: the same name, the rows' own values, a
similar name, values seen in the source, an abbreviation. A level that is named like part of a date binds only by the first two.

A folder such as `created_at=2024-03-01/` over rows with a time of day has no good pattern: bound, the rows are misplaced,
and unbound, they do not read back. So `init` writes nothing.

## Renamed columns

Shared values are the best evidence, but samples of a large table may share none. A compatible type, a shared word and the
same neighbour stand in for them. A wrong pair costs little, since it is only a comment, and once accepted it gives a MISMATCH.

## Oversized input

A 100 MB comment took minutes, because the YAML parser copies the line at each refill of its buffer. The file is now read
first, up to 3 million characters, and parsed from one buffer: 0.2 s to refuse. A map's lines are counted before any is parsed:
1.3 s to refuse 60 million. One within the limit that does not fit the heap is refused only when it has filled it, which
took 11 s for 20 million values in 512 MB. Each is one run, with the JVM's start.

## What it guesses, in full

`shardproof init SOURCE ARCHIVE` reads a sample of both folders and writes a job file, with the evidence for each guess in a comment.
It keeps the source's types unless another type loses nothing, so the text `00501` stays a `string`, in an array too.
A sample cannot show that of a `timestamp`, `time`, `decimal` or `float`, which ignore zeros and offsets. So text gets such a type only if RDS reports it.
Otherwise the type is written as a comment below the column. Put it in place of that line if the database's column has this type. Text that is a `uuid`,
`date` or `bool` throughout the sample gets that type, which keeps each value but not its spelling, such as upper case.
It tries the rules `modulo`, `vitess` and `crc32`, and takes folders such as `db1/` to `db4/`, or Vitess's key ranges, for named shards.
If no rule places the sampled rows, you supply bounds or a map.

Where the archive's sample cannot be read as the source's type, `init` takes a type that both sides fit, or says that there is none.
It writes the settings that the sample needs, such as `names`, `units`, `defaults` or `uncompared`, as comments marked `proposed`. Remove
the `#` from those that are right. It exits with 2 for a table format, or for an archive whose folders contradict its rows.
