# Scale runs and sizing of 0.3.0

The manual's two pages as they stood at 0.3.0, kept for their figures. [The run of 200 billion rows](two-hundred-billion-rows.md) replaced them.

## Scale

All figures here are measured, on real files in SeaweedFS or in memory. Every run gave exactly the generator's answer.

| Goal | Result | Met |
|---|---|---|
| 3 billion rows and 7 million directories, on 16 worker machines or more | About two minutes on 32, three times of three | Yes |
| At most one ledger entry for 1,000 tiny files | 0.05 | Yes |
| Progress every few seconds | Still for 1.2 s at most | Yes |
| One shard of a billion unsorted rows in a 2 GB heap | 121 s on 8 cores; 8 times the time of a tenth | Yes |
| 80% efficiency from 4 to 32 machines | 81% to 86% on workers that have run a job; 68% to 69% on new ones | Narrowly; **not on new workers** |
| Workers join and leave during a job | Two of four killed, 28 added | Yes |

[The control plane](control-plane-0.3.0.md) covers 1,000 simulated workers, and [sizing](../docs/sizing.md) the arithmetic for 2 trillion rows.

### Repeat a run

`scripts/scale-run` starts SeaweedFS, the control nodes and the workers, generates a set in parallel or reuses it, verifies it,
compares the answer with the generator's and prints the figures. Each machine needs Linux, JDK 25, Python 3.11, `curl` 7.75 and a
copy of the checkout as the first three lines below leave it. A machine may have several roles.

```sh
hosts="--controls c1,c2,c3 --stores $(seq -s, -f s%g 32) --workers $(seq -s, -f w%g 32) --secrets $HOME/scale-secrets"
scripts/install-tools seaweedfs
scripts/scale-run $hosts --make-secrets       # once; copy that folder to every machine too

## On every machine, at about the same time. c1 prints, and exits with 0 only for the generator's answer.
scripts/scale-run $hosts --me "$(hostname)" --dir /var/scale --run first --slots 1 \
    --rows 3000000000 --workspaces 7000000 --shards 150 -- --narrow

scripts/scale-run $hosts --me "$(hostname)" --dir /var/scale --stop
```

| Option | Effect |
|---|---|
| `--run NAME` | Must be new each time. Each run is a new job, and reads everything. Servers and data stay between runs. |
| `--resume NAME` | Goes on with that earlier run's job instead |
| `--active N`, `--skip M` | Uses only N workers, after the first M |
| `--slots N` | Confines each worker that it starts to N cores. A worker gets 1 GB of heap a core. |
| `--swap-after SECONDS` | Then kills every other active worker, and starts the idle ones |
| `--download SECONDS` | Downloads the same files with `curl` in place of verifying, to show the store's and the network's limit |
| `--link MB/S` | Limits the objects that this machine receives |
| `--generate-only` | Makes the set and ends |
| `-- OPTION…` | Goes to [`generate`](../CONTRIBUTING.md#test-data). The set must be one whose keys `expected.json` lists, so not `--damage every-row`. |

On one computer, name the hosts `127.0.0.2`, `127.0.0.3` and so on, and give each its own `--dir`, as `ScaleRunTest` does.

The stores are independent SeaweedFS 4.18 servers. A small router on each machine picks one by a hash of the path and merges their
listings ([why](a-store-for-7-million.md)). S3 traffic is plain HTTP and the router asks no credential for a listing on
loopback, so use machines and a network that are yours alone. The full set takes 100 GB, and a job on it 50 GB of scratch, in a
second bucket that each new run empties.

### The machines

67 AMD EPYC VMs with 4 GB of memory a core: 32 stores of 4 cores, 3 control nodes of 2, and 32 machines of 2 cores with a one-core worker
each. The second core is left to the router and to the software tunnels that carried the traffic. Each set has 150 shards, five of them
damaged by 13 keys in all, and was read soon after it was written, so largely from the stores' page cache.

The runs are of commits `62ce9e4` and `29f6dcd`. Since the second, only the way in which a leader treats a follower that is away has changed.
The hosts had other tenants, and [a day earlier](scaling-out.md#on-32-machines) such jobs took nearly twice as long. Compare only runs that followed each other.

### Seven million directories

The command above: 3 billion narrow rows a side, in 7 million files. Generating took 233 s on the stores and the workers' machines.

| | `62ce9e4`, new workers | `29f6dcd`, new workers | `29f6dcd`, next job |
|---|---|---|---|
| **All shards had their verdicts after** | **132.7 s** | **130.3 s** | **118.8 s** |
| The clean shards | 117.5 s | 113.1 s | 104.8 s |
| First listing | 16.7 s | 16.7 s | 20.0 s |
| Scanning, after that | 76.3 s | 76.0 s | 63.8 s |
| Two later listings, which all shards share | 29.7 s | 25.1 s | 25.6 s |
| Longest time without visible progress, polled 4 times a second | 1.2 s | 1.1 s | 0.9 s |
| Ledger entries | 328 | 331 | 296 |
| CPU seconds: workers, control nodes | 1,966, 64 | 2,098, 64 | 1,651, 33 |
| CPU seconds: routers, stores | 1,065, 6,717 | 1,030, 6,726 | 1,045, 6,596 |
| Largest worker and control node, resident | 1.7, 0.4 GB | 1.6, 1.0 GB | 1.8, 1.0 GB |

Each job read 7,029,317 files and 100.6 GB. The stores took three to four times the workers' CPU. In the last two runs the ledger
also held the 11 or 12 jobs before them.

### From 4 to 32 machines

`--rows 3000000000 --workspaces 2000 -- --narrow`, with `--active 4` and four different sets of four workers. Each job read 39,914 files
and 85.1 GB. In each row the run on 4 workers directly followed that on 32.

| Commit | 4 workers | 32 workers | Efficiency | To the clean verdicts | Efficiency |
|---|---|---|---|---|---|
| `62ce9e4` | 309.2 s | 44.8 s | **86%** | 253.4 and 37.1 s | 85% |
| `62ce9e4` | 293.0 s | 44.8 s | **82%** | 239.1 and 37.0 s | 81% |
| `62ce9e4` | 305.6 s | 46.9 s | **81%** | 250.6 and 38.6 s | 81% |
| `29f6dcd` | 337.2 s | 50.3 s | **84%** | 273.2 and 41.2 s | 83% |

- Before each of the first three rows the 32 ran the job once more. That took 45.4 s on workers that had run a job. With 28 of them just
  started it took 53.4 and 56.2 s, which is **69% and 68%**: each new JVM spends 7 to 8 CPU seconds on warming up.
- Neither the stores nor the network were the limit. A plain download of the set took the 32 machines 8.3 s.
- Ledger entries follow a job's length more than its files: 150 to 170 on 32 workers, and about 800 on 4.
- In one more run on 4 workers, two were killed after 30 s and 28 new ones started. It took 87.9 s, counted the same 39,914 files as read, and its
  progress stood still for 0.6 s at most.

### Wide rows

`--rows 400000000 --workspaces 2000`, on 32 workers at `29f6dcd`. Each job read 122.5 GB and wrote 6.3 GB of scratch. A plain download took 12.9 s.

| | Whole job | Workers' CPU | Source rows a second, for each worker | Largest worker, resident |
|---|---|---|---|---|
| The workers' first job of wide rows, 28 of them just started | 45.0 s | 989 s | 278,000 | 2.7 GB |
| The next two | 34.8, 36.5 s | 754, 754 s | 359,000, 342,000 | 2.7 GB |

A worker's resident size includes its buffers, which lie outside its 1 GB heap.

### One huge shard

Shuffled source rows, half of all rows in one workspace, and one key duplicated on both sides. Three runs each at `c79f52f`, on 8
cores of an otherwise idle AMD EPYC VM, with the input in memory (`/dev/shm`) and the state on disk.

```sh
./shardproof generate --out /dev/shm/huge --rows 1000000000 --workspaces 100000 --shards 1 --seed 7 \
    --narrow --unsorted --whale-share 0.5 --kinds duplicate-on-both-sides --damage 1
SHARDPROOF_JAVA_OPTS="-Xmx2g -Xlog:gc:file=gc.log" /usr/bin/time taskset -c 0-7 \
    ./shardproof verify /dev/shm/huge/job.yaml --state state --json
```

| | 100 million rows, 10,000 workspaces | 1 billion rows | Growth |
|---|---|---|---|
| Read | 9.3 GB | 93.9 GB | 10.1 |
| Scratch written | 1.1 GB | 10.2 GB | 9.6 |
| Wall | 15.3, 15.2, 15.4 s | 121, 125, 121 s | 7.9 |
| CPU | 114, 112, 114 s | 947, 976, 944 s | 8.3 |
| Most heap in use after a collection | 221, 205, 220 MB | 1,290, 956, 999 MB | 4.5 |
| Peak resident | 2.3 GB | 2.4 GB | 1.0 |

No run needed a full collection. The source is read twice, because every shuffled file has rows in the duplicate's bucket.
With `--seed 1` the drill-down is far larger, with 15.3 GB of scratch in all. At `b2ad47f` on a very busy host, that took 152 to 167 s, 9.6 times the
time of a tenth, and up to 1,551 MB of heap. [Its joins](task-sizes.md#what-it-cost) grow faster than the data.

### Not run

- More than 32 worker machines, or workers of more than one core in a timed run across machines.
- A job of more than ten minutes on real files.
- Amazon S3, and TLS to the store in any large run.
## Sizing for 2 trillion rows

**About 1,800 to 2,200 core-hours: 56 to 69 minutes on 256 eight-core workers, for $200 to $225 in S3 Standard.** This is an
extrapolation from jobs with 1/5,000 of the bytes, on 32 worker cores. It assumes that 2,048 cores are each as fast as those 32, and that S3
delivers 200 GB/s. Neither has been measured; see [what was not run](#not-run).

| Mark | Meaning |
|---|---|
| Measured | The product on real files in SeaweedFS: [scale]() |
| Simulated | Real control nodes, with workers and stores modelled: [the control plane](control-plane-0.3.0.md) |
| Assumed | Not observed here. Put in your own figure. |
| Extrapolated | Arithmetic on the others |

### Inputs

| Input | Value | Mark |
|---|---|---|
| The estate | 2 trillion rows of 550 bytes a side, 150 shards, 120 million files of at most 16 MiB | Assumed |
| A worker core's time for a source row, idle time included, over plain HTTP | 2.85 µs when warm, 3.6 µs in its first job | Measured, on [wide rows](#wide-rows) |
| Bytes for a source row | 306 read from both sides, and 16 of scratch | Measured, in the same jobs |
| A worker core's time for a file, listings included | 0.4 ms | Measured: what [7 million files](#seven-million-directories) added to a job |
| First listing; last scan to clean verdicts | Under a minute each | [Simulated](control-plane-0.3.0.md), with 1,000 workers |
| TLS | 1 CPU second a GB | Assumed |
| A worker | 8 cores, 8 GB of heap, 10 Gbit/s sustained | Assumed |

The measured jobs took under a minute, and left the workers' cores idle for a third of it, which a long job may not. But their traffic had a
second core to itself, and their checks of uniqueness were small. The first job includes the JVM's compiling, and serves as the cautious end of each range.

### Machines and hours (extrapolated)

| Work | Core-hours, at the warm rate | At the first job's rate |
|---|---|---|
| Rows | 1,580 | 2,000 |
| TLS for 675 TB: 612 of input, and 31 of scratch each way | 190 | 190 |
| Files | 15 | 15 |
| All | 1,785 | 2,205 |

Time is core-hours over cores, and 4 minutes for the first listing and the steps after the last scan.

| Workers | Time | Least time that the network allows | Drawn from S3, at the warm rate |
|---|---|---|---|
| 32 | 7.0 to 8.7 h | 4.7 h | 24 GB/s |
| 256 | 56 to 69 min | 35 min | 195 GB/s |
| 384 | 39 to 47 min | 23 min | 290 GB/s |
| 1,000 | 17 to 21 min | 9 min | 760 GB/s |

So 256 workers finish within the hour at the warm rate, and 384 do at either. Below about 7 Gbit/s sustained a worker, the network
sets the time. Add three control nodes of 8 cores. The hour also needs a work bucket that S3 has
[split into at least four prefixes](control-plane-0.3.0.md).

A store of your own must bear the whole fleet. Each worker core keeps up to 192 reads and 150 MB in flight, and
[sends fewer](../docs/stores.md) only once the store has fallen behind.

### Requests (extrapolated)

| Requests | Count | From |
|---|---|---|
| GET, input | 120 million | One a file |
| GET, fingerprints | 63 million | 9,600 checks, each with two for each of 3,300 runs |
| GET, other work objects | 1 to 2 million | Merging, comparing, inspecting, and each scan's list of files |
| PUT | 1 million | Three for each of 152,000 scans, and 495,000 runs |
| LIST | 440,000 | Three listings, of 120,000 pages and 25,000 ranges each |

Within an hour that is 33,000 GETs a second on the inputs and 18,000 on the work bucket, on average. S3 starts a prefix at 5,500 and
answers 503 while it scales, so expect a first run to be slower.

### Cost (extrapolated, from assumed prices)

| Item | Price | Cost |
|---|---|---|
| Workers and control nodes | $0.05 a core-hour | $95 to $120 |
| GETs | $0.40 a million | $74 |
| PUTs and LISTs | $5 a million | $7 |
| 31 TB of scratch, for one day | $0.023 a GB-month | $24 |
| **In S3 Standard** | | **$200 to $225** |
| Added if the archive's 300 TB are in Infrequent Access | $0.01 a GB | $3,000 |
| Added if they are in Glacier Instant Retrieval | $0.03 a GB | $9,000 |

Keep the workers in the buckets' region, behind a gateway endpoint: any charge by the GB outweighs the machines. KMS requests and
the cold classes' dearer GETs are left out.

| Later work | Adds |
|---|---|
| A damaged shard with an unsorted source | Up to one more read of that source, 2 TB |
| `check`, `release` or `certificate`, for any number of shards that wait together | One listing, $0.73 |
| Listing by the timer, at its default of 15 minutes | $70 a day; see `--relist-every` |
