# What a warm worker gains depends on its processor

**Problem.** [The lanes](inflate-in-lanes.md) saved 7% of a warm job on Zen 5. But 32 workers on Zen 4 verified 372,000 rows a CPU second, against 370,000 without the lanes and the other changes made with them.
Either the lanes gain nothing there, or something else had become dearer, such as [the sums by tenant](catalog.md).

**The goal of 1.2 times the rows is missed. A warm worker makes about 1.08 times as many on Zen 5, 1.06 on Zen 3, and 1.00 on Zen 4.** We found no regression, and no change that was worth keeping.

## Method

The files are the templates of `scripts/scale-run`, from its store over TLS at 30 ms a request. Each worker had its own store and control node, and a folder as its work store.
It ran one job three or four times under new names, and the first is left out. Every answer was checked.

On a quiet VM, equal workers **side by side** on their own cores mostly agree within 2%, while runs in turn differ by up to 20%. So compare side by side, and rotate the cores.

| Worker's CPU seconds | 0.8.0 | Now | Ratio |
|---|---|---|---|
| Zen 5, both at once on four cores of a busy VM, 21 million rows: jobs 2, 3 and 4 of one run | 65.7, 59.0, 61.0 | 60.3, 53.9, 58.2 | 1.08 |
| Zen 3, which has no AVX-512, in turn on eight cores, 62 million rows: job 2 of three runs | 196, 178, 181 | 186, 188, 180 | 0.97 by medians |
| Job 3 of the same runs | 190, 204, 181 | 176, 169, 171 | 1.12 by medians |

The 1.06 is the ratio of all six jobs' sums, and lies within the noise of runs in turn. Peak memory on Zen 3 fell from 3.0–3.8 GB to 2.5–2.7.

## The suspects

| Suspect | Finding |
|---|---|
| The trial's sample flatters the lanes. | Not on Zen 5. They have 1.53 times libdeflate's speed on the sample, and 1.51 on the templates' payload, which is 92% of the bytes. Three small columns, with 2% of the bytes, gave 0.89 to 1.09. |
| The sums by tenant | 0.12% of a warm profile. Each archive file has one tenant here, so mixed files remain unmeasured. |
| The check of keys | 1.0% of that profile, together with writing its index. We left it alone. |
| The kernel's clearing of pages | All system time is 4.5% of a warm worker on the quiet VM, and no flag below changed it. |
| Zen 4 | **The lanes probably only equal libdeflate there.** See below. |

We had no Zen 4 machine for trials, only one worker's profile from each large run, without the names of Java methods. Those two workers had read different mixes of source and archive, so their shares cannot be compared directly.
TLS, copying and SHA-256 follow the bytes, and zstd follows the archive's. By these, libdeflate would have taken about 35% of the second worker, and its additional Java code took about 35%.
That estimate may be off by a tenth. It fits the processor, which runs a vector of 512 bits in two halves: on Zen 5, two thirds of the lanes' time is such code.

Timing both decoders on one in a few hundred of a job's own pages would bound a loss on any processor. With equal speeds it gains nothing, so we did not build it.
**The next step is to run `tools/benchmark/kernels.py` on Zen 4,** alone and with all cores busy.

## The heap

In one profile the collector and its barriers took 2.9%, against 0.6% for 0.8.0. Equal workers fall into one of two states: they make 1 or 2 marking cycles in three jobs, or 20 to 31 and stay about 0.25 GB smaller.
We had blamed page buffers, but they are reused. Three quarters of the bytes in arrays of over 512 KB are the key index's, which each chunk grows anew. That is only 25 bytes a row.

| Flag, on Zen 3 and side by side | CPU time over a plain worker's | Peak GB | Kept |
|---|---|---|---|
| `-Xms` at the full heap, four cores, six runs | 0.982–0.996 | 1.5–1.6, against 1.2–1.5 | No |
| The same on eight cores, three runs | 0.994–0.997 | 3.8, against 2.5–2.7 | No |
| `-XX:MaxHeapFreeRatio=100`, eight cores | 0.98–1.00 | 3.3–4.2 | No |
| `-XX:MinHeapFreeRatio=60`, four cores | 0.99–1.02, with as many cycles | 1.3–1.5 | No |

So `-Xms` gains 0.5 to 1.3%, where a busy machine had suggested 2 to 8%. That does not pay for half as much memory again.
Chunks of at least 128 MB were not tried again, since they [cost more when workers die](spot-workers.md) and change only jobs under 32 GB.

## What is left

| Percent of a warm worker over TLS, on Zen 5 | |
|---|---|
| Inflate, against 28 in 0.8.0 | About 20 |
| zstd | 17 |
| The kernel | 10 |
| SHA-256 | 9 |
| Compilers, collector and the rest of the JVM | 8 |
| Row hash | 6 |
| Copies and CRCs | 5 |

No other method has over 1.5%. The largest known gain is still [BLAKE3](file-hash.md), with about 6%.

## The cold job against 0.8.0

A quiet machine timed `wide-time` (seed 73, 48 million rows, eight cores) on AMD family 25 without AVX-512, five times in turn. 0.8.0 took 169.5, 157.2, 130.3, 157.7 and 146.7 CPU s, and `8d4f4475` took 163.5, 148.2, 138.5, 156.7 and 161.4.
The medians are 157.2 and 156.7, so there is no difference that this machine can show.

`23bacce8` ran three times in turn with 0.8.0, on seed 74 and a machine without AVX-512 whose host was busy from the second pair on. 0.8.0 took 138.1, 208.0 and 217.1 CPU s, and the new build 145.2, 240.7 and 193.6.
That shows no gain. The one quiet pair has the new build 5% slower, which [a longer series confirmed](cold-job-regression.md).
