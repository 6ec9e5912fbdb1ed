# A wave that was not exported yet was read from its database

**Found by** a tester (a model), as `unexported_wave_reads_database` and `next_wave_forbids_repair`. This was during the work on 0.9.0.

**How it showed.** A job named its database, and only its first wave had a `path`. `verify` read the other shards' production tables three times each,
where the manual promised a refusal. With `--shards 0` it read none, but told the operator to keep a harmless duplicate, since the job seemed to have a table as a source.

**Cause.** A missing `path` had two meanings: "not exported yet" and "the table is the source". The second won whenever `database` was set.

**Options.**

| Option | Why not |
|---|---|
| Always demand a key that makes a table the source | It breaks every job that `init URL` has drafted, although those were never ambiguous: a job in waves has always needed at least one `path`. |
| Let a wave that names its own `database` count as asking for it | Later waves name their own servers for the release's sake too. |
| Refuse the job file if it has shards with and without a path | That is the ordinary job in waves. |

**Fix.** In a job file that gives any shard a `path`, a shard without one is not exported yet, unless it has `direct: true`. A job file without any `path` reads its tables as before.
Only the parser changed. A job that adds `direct: true` has the same stored form as before, so its verdicts and certificates stand.

**Cost.** A job that mixed exports with tables as sources must add the key. Until then those shards are refused.

**Test.** `DatabaseSectionTest.aTableIsTheSourceOnlyInAJobWithoutExportsOrWhereTheJobSaysSo`.
