# What the five cures cost

Written for 0.9.0. No speed work was done, since wrong answers came first. The main job gained a sum of key
fingerprints, a second search for repeats, a second test of the range, and each file's encryption key in its manifest line.

`taskset -c 0-7 scripts/benchmark --seed 71 --scale 0.5 --repeats 1 --contenders shardproof counters wide-time` ran on `84a5cb1f` (0.8.0) and `d3ce1f33` in turn,
on an AMD EPYC VM without AVX-512 that ran nothing else, though its host had other tenants. Every answer was checked.

| CPU seconds | Warm-up | Runs | Median |
|---|---|---|---|
| `wide-time`, 0.8.0 | 79.7 | 73.2, 78.9, 92.2, 76.5 | 77.7 |
| `wide-time`, with the cures | 76.3 | 79.3, 92.3, 86.1, 82.6 | 84.4 |
| `counters`, 0.8.0 | 33.8 | 31.6, 34.3, 39.0, 33.9 | 34.1 |
| `counters`, with the cures | 34.0 | 32.3, 34.2, 39.8, 35.7 | 35.0 |

The median of `wide-time` is 8.6% higher, and three of four pairs were slower. That lies inside 0.8.0's own range of 26%, so this series
neither shows a cost nor excludes one. The new work is for each row, so the narrow rows of `counters` should show it most, and they differ by 2.5%.

A second series had ten pairs of `wide-time`, with seed 72 and `1b28efc4`, on a quieter host without AVX-512:

| CPU seconds | Runs | Median |
|---|---|---|
| 0.8.0 | 78.3, 80.6, 77.5, 77.4, 77.8, 76.4, 79.8, 75.5, 74.8, 73.4 | 77.5 |
| With the cures | 80.8, 84.4, 75.7, 81.9, 79.4, 79.3, 76.7, 78.7, 75.7, 76.3 | 79.0 |

The median is 2.0% higher, and eight of ten pairs were slower. So the cures probably cost about 2% of a cold job, though that is inside the range.
The fingerprints' check alone had measured as nothing, on a busy machine. Where the 2% goes has not been profiled.
