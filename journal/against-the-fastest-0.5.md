# Against 0.3.0, 0.4.0 and the fastest peers

**Twice the fastest peer is reached on two of 18 workloads, and we are behind on seven.** [The earlier account](against-the-fastest.md) was behind on 11 of 15, but at 0.4 of
the size. At full size 0.4.0 is behind on eight, so most of that change is the size, and not the code.

## Method

The data is new (seed 11), and was first read after the last decoder had landed. Each workload had its own 8-core VM. There were two series of three runs in turn, with every
answer checked. The first, of `b96b275`, included the old versions and the floor. [Eleven compiler flags then came back](cold-start.md#the-removed-flags-came-back), and the second, of `938504f`, is in
`docs/performance.md`. `messages` and `payments` were never profiled, and played no part in that choice. The hosts moved one binary by up to a factor of two (`nested`: 58 to 119).

## The first series

CPU seconds, as median (range).

| Workload | 0.3.0 | 0.4.0 | `b96b275` | Gain on 0.3.0 | On 0.4.0 | Lead over the fastest peer | The same in the second series | Read / stored, 0.4.0 → now |
|---|---|---|---|---|---|---|---|---|
| `wide` | 177 (158–186) | 151 (150–169) | 151 (144–166) | 1.17 | 1.00 | 1.29 | 1.34 | 1.00 → 1.00 |
| `wide-time` | 229 (223–242) | 165 (151–172) | 168 (146–168) | 1.36 | 0.98 | 1.41 | 1.76 | 1.04 → 1.01 |
| `wide-48` | 267 (223–291) | 162 (126–168) | 138 (127–143) | 1.93 | 1.17 | 1.40 | 1.42 | 1.49 → 1.12 |
| `wide-clusters` | Killed with 7 GB of scratch in memory | 234 (220–237) | 185 (185–188) | | 1.26 | 1.34 | 1.33 | 1.85 → 1.16 |
| `wide-clean` | 159 (158–161) | 170 (168–171) | 156 (155–156) | 1.02 | 1.09 | 1.54 | 1.44 | 1.00 → 1.00 |
| `wide-by-day` | 344 (217–353) | 180 (129–220) | 180 (129–227) | 1.91 | 1.00 | 1.35 | 1.45 | 1.00 → 1.00 |
| `whale` | 280 (278–305) | 146 (130–147) | 128 (116–129) | 2.18 | 1.14 | 2.74 | 2.54 | 1.00 → 1.00 |
| `tiny` | 71 (63–73) | 78 (61–79) | 81 (69–82) | **0.88** | **0.96** | 1.99 | 2.64 | 1.02 → 1.00 |
| `invoices` | 170 (154–172) | 111 (90–114) | 100 (82–105) | 1.70 | 1.11 | 1.35 | 1.45 | 1.28 → 1.10 |
| `readings` | 294 (290–309) | 121 (121–122) | 96 (92–104) | 3.06 | 1.26 | 1.57 | 1.66 | 1.31 → 1.08 |
| `audit` | 226 (221–244) | 161 (145–165) | 106 (102–115) | 2.13 | 1.51 | 0.92 | 1.17 | 2.10 → 1.10 |
| `nested` | Refused | 156 (153–162) | 128 (123–128) | | 1.22 | 0.87 | 0.88 | 1.09 → 1.02 |
| `columns` | 235 (232–243) | 118 (117–122) | 94 (94–102) | 2.49 | 1.25 | 0.87 | 0.78 | 1.08 → 1.03 |
| `pages` | 270 (255–278) | 143 (127–156) | 72 (71–80) | 3.75 | 1.99 | 0.54 | 0.44 | 2.11 → 1.09 |
| `blobs` | 60 (49–63) | 43 (26–44) | 41 (27–48) | 1.48 | 1.06 | 0.34 | 0.33 | 1.00 → 1.00 |
| `small` | 12.4 (12.0–13.4) | 7.8 (7.7–8.4) | 7.1 (7.0–7.3) | 1.75 | 1.10 | 0.20 | 0.21 | 1.05 → 1.05 |
| `messages` | 273 (273–280) | 136 (128–153) | 96 (95–97) | 2.84 | 1.42 | 0.82 | 0.86 | 1.42 → 1.14 |
| `payments` | 149 (147–149) | 100 (74–121) | 83 (79–86) | 1.79 | 1.20 | 0.83 | 0.92 | 1.23 → 1.04 |

`wide-time`'s host took its processors away for 887 s during this series, and our wall time there was 43 s against ClickHouse's 32. `small` got slower in wall time, 2.8 s against 2.5.
**Scratch got worse:** a clean wide run keeps 19.8 bytes a row, against 12.9 in 0.4.0 and 10.5 in 0.3.0. That is [the price of full difference tables](naming-bad-keys.md).

## Where the time goes

One profiled cold run each, of `b96b275`, in CPU seconds. "Aids" are digests, difference tables, key indexes and the check of keys. "Rest" is the collector, the leader, start-up, and about 4 s
that the profiler does not see.

| Workload | Total | Read | Checksums | Codecs | Decoding | Row hash | Aids | Second read | Compilers | Rest |
|---|---|---|---|---|---|---|---|---|---|---|
| `wide` | 157 | 8.5 | 18.6 | 76.3 | 12.9 | 11.8 | 9.7 | 0.3 | 5.7 | 13.2 |
| `wide-48` | 163 | 8.6 | 16.7 | 77.3 | 12.4 | 11.4 | 10.8 | 6.1 | 6.2 | 13.6 |
| `wide-by-day` | 164 | 6.3 | 16.3 | 68.8 | 11.7 | 13.0 | 25.7 | 0.3 | 4.1 | 17.8 |
| `tiny` | 61 | 14.9 | 3.0 | 9.7 | 8.9 | 2.0 | 6.1 | 0.1 | 2.8 | 13.4 |
| `invoices` | 122 | 5.3 | 10.1 | 33.1 | 24.7 | 9.3 | 17.1 | 3.3 | 6.1 | 13.0 |
| `readings` | 104 | 6.7 | 2.5 | 4.3 | 6.6 | 9.5 | 37.4 | 7.4 | 5.9 | 23.8 |
| `audit` | 110 | 2.1 | 2.4 | 20.2 | 10.1 | 15.2 | 29.8 | 16.4 | 3.0 | 10.8 |
| `nested` | 120 | 5.1 | 8.9 | 24.7 | 34.4 | 9.5 | 15.3 | 1.1 | 6.5 | 14.6 |
| `columns` | 92 | 3.2 | 10.5 | 13.0 | 22.4 | 14.0 | 5.8 | 0.9 | 5.8 | 16.5 |
| `pages` | 73 | 5.4 | 12.5 | 18.4 | 6.4 | 4.3 | 2.7 | 4.6 | 5.7 | 13.0 |
| `blobs` | 39 | 2.8 | 10.4 | 0.9 | 2.8 | 3.0 | 3.6 | 0.0 | 4.2 | 11.3 |

The same for `wide`, in nanoseconds for each source row, both sides read. The first three floors are the floor program's on that machine. The others were estimated from prototypes before this work began.

| Part | Now | Floor |
|---|---|---|
| Codecs | 1,590 | 1,470 |
| Checksums | 390 | 450, since the floor program also pays for cache misses |
| Reading | 180 | 90 |
| Decoding and placing | 270 | 125 |
| Row hash | 250 | 175 |
| Aids and second reads | 210 | 55 |
| Compilers and the rest | 390 | 110 |
| Total | 3,270 | 2,480 |

## Why the goal is missed

- **On `wide`, `pages` and `blobs` it lies below the floor.** Twice ClickHouse on `wide` is 102 s, and reading, SHA-256 and the codecs alone take 96. On `pages` and `blobs` the floor exceeds the
  fastest peer's whole run, since the peers checksum nothing. The other goal, 1.3 times the floor, is missed too: we are at 1.6, 1.8 and 2.1.
- **A cold process pays 17 to 22 s for compilers and the rest** on nearly every table, which is half of `blobs`.
- **On narrow rows the aids are the largest part,** 190 ns a row on `readings`. On `audit`, searching the archive's index (`ArchiveIndex.countMatches`) takes 13 s and `DigestTable.add` 11. Those are the next things to try.
- **On `nested` and `columns` it is decoding,** spread over many loops.

## The warm worker, and 32 cores

These are of `b96b275`, without the restored flags, in turn with `22c1161` on an idle 32-core VM, with seed 23.

| 48 million wide rows | 0.3.0 | Now | Goal |
|---|---|---|---|
| Warm, over TLS: CPU seconds | 163, 149, 153 | 151, 159, 152 | 1.3 times: **missed, at 1.01** |
| Wall seconds; cores busy | 22.7, 20.5, 21.1; 90% | 21.7, 23.1, 21.7; 87% | 90%: **missed** |
| Peak GB | 4.3 | 3.3 | |
| Warm, local: CPU seconds | 123, 119, 119 | 119, 114, 117 | TLS at most 15% dearer: **missed, at 30%** |
| Cold and clean, on 32 cores: CPU seconds | 165, 165, 172 | 181, 180, 181 | At most 3% more: **missed, at 9%** |
| Wall seconds; peak GB | 6.9, 6.8, 7.2; 1.8 | 8.2, 8.1, 8.3; 4.0 to 5.3 | |

So the target's own case has gained nothing since 0.3.0. What faster hashing and decoding won went to the read-back checks, the key indexes and the difference tables, we think, but no
profile compares the two. [A trial on crowded cores](netty-transport.md) showed 1.56 times over TLS, but on `wide-time`, where 0.3.0 reads most files twice. The loss on 32 cores was 19% in 0.4.0, and is still not explained.

Against `baseline` (`8641ca5`), cold on 8 cores at 0.4 of full size, in CPU seconds: `wide` took 73, 62 and 78 against 197, 213 and 201, and `wide-time` 66, 77 and 77 against 323, 280 and 271.

An archive in which every row differs took 117, 123 and 114 CPU seconds against a clean one's 68, 70 and 67, which is 1.73 times, and read 1.94 times the bytes. That was `938504f` on 20 million of the generator's
rows, on 8 cores of a busy machine. Every shard listed 1,000 keys; the keys themselves were not checked.
