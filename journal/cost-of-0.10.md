# What the fixes of 0.10.0 cost

The fixes added work to the gate and to audits, so the question was whether one sound job had become slower. 0.9.0 and the new code (`86588eb1`) ran in turn, four times each after a warm-up.
Each run was four cold processes with `--state`, on 8 cores of a quiet 32-core AMD EPYC VM. The data was `generate --rows 30000000 --workspaces 20000 --shards 150 --seed 4127 --time-order --damage none`, on a local disk.

| Seconds, as median (range) | 0.9.0 | New |
|---|---|---|
| `verify` | 14.1 (14.1–14.4) | 13.8 (13.1–14.8) |
| `certificate` for all shards | 2.3 (2.1–2.5) | 2.2 (2.0–2.4) |
| `release` of all shards | 3.9 (3.9–4.0) | 3.8 (3.5–4.0) |
| `audit` | 9.5 (8.9–10.0) | 9.5 (8.8–10.1) |
| CPU of all four | 176 (169–180) | 174 (162–184) |

**No difference shows.** This job has no second table, no erasure, no encryption and no S3, which is where the fixes cost more. Those costs were counted and not timed, and stand in the notes on each [bug](bugs/README.md):
a one-byte read of each encrypted file, a HEAD on Amazon for each file of another table's owed rows, a second read of shards in a closed list, and one of each Puffin file.
The [guarded deletion](bugs/last-moment-write-on-a-disk.md) of tiny local files takes three times the CPU.
