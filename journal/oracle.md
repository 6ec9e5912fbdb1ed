# An oracle that compares values, in SQL

## Problem

The generator knows one table and damages rows one at a time. The verifier's mistakes are more likely where rules meet:
a key that is both misplaced and duplicated, a path column in one file and not the next, a cap of 1, a repair that
reuses some results and not others.

## Choice

Each seed builds a job and both sides as lists of plain Java values, then applies changes that know nothing of the
answer, so they overlap and sometimes cancel. DuckDB places each row and classifies each key with one `GROUP BY` on whole
values.

DuckDB is given the values that went into the writers, as text; it does not read the Parquet files. Reading them back
was considered and not built: the cases would have been confined to values that DuckDB's types hold, and none holds
nanoseconds from year 1 to 9999. This way the writers and the verifier's reader both lie between the two answers. The
risk left is a test writer and the reader misreading the format alike, so DuckDB writes a third of the files.

Tasks are cut by bytes, so a few hundred rows would hardly ever fill more than one. One case in six pads its footers by
megabytes, which spreads the rows over many tasks.

## Results

At commit 0ccf9fd, seeds 0 to 9,999 agree: 20,066 runs, with 7,710 truncated lists among them. The oracle found no bug in
the verifier.

It found one in itself. The first long run failed 5 cases of 10,000: a compaction and then a partial repair had left a
shard's folder without a data file. The verifier refused the shard, as it must, and the SQL lacked that rule. The rule
was added and the same seeds were run again.

Agreement at the first attempt could also mean a blind test, so seven faults were planted in the verifier, one at a time.
The default 100 cases caught each:

| Planted fault | Cases that failed, of 100 |
|---|---|
| A repeated fingerprint raises no suspicion | 5 |
| Timestamps lose their nanoseconds | 4 |
| −0.0 reads as 0.0 | 1 |
| Unsigned 32-bit integers read as signed | 2 |
| A UUID's modulus is signed | over 10, where the test stops |
| `duplicate` outranks `misplaced` | over 10 |
| A changed file's old result is reused | over 10 |

The value faults are caught by few cases. After a change to the reader or the encoding, run 1,000.

## Not covered

Cases have at most about 8,000 rows, so no bucket is split and nothing spills. All files are local and well formed: the only
refusals are a NULL key, a value outside the map and an empty shard folder. Files change between runs, never during one.
Releases and `source.rows` do not occur. Nor does a worker gather a slice onto its own disk: see [the mutation tests](mutation-testing.md#pit).

## Later runs

The same 10,000 cases agree each time, in 20,066 runs.

| Commit | After | Took |
|---|---|---|
| `b9a99a0` | The fast reader and hash | |
| `62ce9e4` | Split chunks, second reads in parts, gathered joins | 24 minutes on 2 cores that other work shared |
| `b2ad47f` | A clean-up of the scheduler | 13 minutes on 4 cores |

An earlier run took 4 minutes of wall time and 44 of CPU on a busy 32-core machine.

The counts of verdicts were the same in the last two runs, but those of listed keys by kind differed by up to 8 in 10,000 to 60,000. We
put that down to the lists that a cap cuts off: which keys they hold follows from the job's hash key, which is random.
