# The cold job had become dearer than 0.8.0's

**Problem.** On AMD family 25, which has no AVX-512, seven runs in turn of `wide-time` (seed 74, eight cores) took 142.5, 132.9, 132.1, 134.0, 138.0, 134.9 and 138.8 CPU s with 0.8.0.
`82025159` took 144.3, 139.5, 149.6, 142.7, 147.7, 148.0 and 144.2, which is 7% more. `4733ff5c` was like it. On Zen 5 under `-XX:UseAVX=2` it was about 199 against 215.

**No loop had become much slower. More code ran before the JVM had optimised it. The cold job is level with 0.8.0's again, but not clearly cheaper, and the goal of 1.2 times the rows is missed.**

## Method

Four variants ran **side by side** on an otherwise idle VM of family 25, each on 8 of its 32 cores, and every answer was checked. Equal variants then agree within about 1%, where runs in turn differ by 8%.
A full machine makes every run a third dearer, so compare only within a line. There, `61ae84dc` took 189.2 to 193.8 s against 181.7 to 186.3, or 4% more.

The profiles are `perf`'s. The JVM keeps the quick compiler's profiling code in a heap of its own, so a sample's address tells which compiler made it.

| CPU seconds in one profile | 0.8.0 | `61ae84dc` |
|---|---|---|
| Inflate and zstd | 73.0 | 72.0 |
| Optimised Java | 39.4 | 40.7 |
| **The quick compiler's code** | **13.9** | **18.2** |
| The compilers, the collector and the rest of the JVM | 12.1 | 14.5 |
| The interpreter, intrinsics and other stubs | 30.0 | 30.8 |
| The kernel | 15.5 | 16.0 |

The job has about 60,000 files, and a method needed 60,000 calls to be optimised. So whatever runs once a file stayed in code whose counters all threads share, and this version does more for each file:
it keeps sums by shard and by tenant, the extent of the keys, and warnings. `Dictionary.findStarts` spent 1.4 s there too, against none in 0.8.0, because it went through profiling at run time, probably since the training no longer made it hot.
The new safety checks that run for each row are cheap: the extent of the keys takes 0.25 s, and their second fingerprints about as much.

**A wrong guess.** A first profile on a busy machine had blamed the clearing of pages, and so the buffers from `malloc`. On the quiet one that was 0.17 s against 0.20.

## Each change by itself

Each figure is one run's CPU time over that of the unchanged build beside it.

| Change | `wide-time` | `columns`; `nested` | 1,000 rows | Kept |
|---|---|---|---|---|
| No streams in a file's sums or in the last test of a difference table, and SHA-256 is cloned and not looked up | 0.983, 0.981 | | | Yes |
| The optimising compiler begins at 15,000 calls, not 60,000 | 0.979, 0.988 | 1.015; 1.00 | +0.2 s | Yes |
| It begins at 200,000 | 1.025 | | | No |
| The training optimises loops after 15,000 turns | 0.996 | 1.00; 1.01 | +0.2 s | At 20,000, with the threshold above |
| It also optimises after 4,000 calls | 0.998, 1.005 | 1.00; 1.00 | +0.2 s | No |
| After 1,000, and the code that fetches files too | 0.991, 0.995 | 1.00; 1.01 | +0.6 s | No |
| The quick compiler begins at 200 calls, not 500 | 0.977, 1.003 | 1.00; 1.01 | +1.0 s | No |
| It profiles no calls or casts | 0.983 | | | No. Code that the training lacks would be inlined blindly. |
| It profiles no branches | 0.994 | | | No |
| The row hash masks only a value's last vector | 1.007, 0.989 | | | No. Its loop took 8.6 s against 8.4. |
| The JVM's own limits on inlining; lower ones than ours | 1.036; 1.019 | | | No |
| The parallel collector; the serial one; a young generation of 96 MB | 1.037; 1.039; 1.007 | | | No |
| No safepoints in counted loops; less unrolling; earlier notifications | 1.008; 1.009; 1.002 | | | No |
| Reflection by method handles; no profiles of types; no stored profiles | 1.011; 1.027; 1.046 | | | No |

With both kept changes (`d56647f3`), two rounds on seed 75 took 183.9 and 179.9 s, against 184.0 and 183.2 for 0.8.0. The same build took 188.8 and 186.4 with the old threshold, and 183.5 and 182.0 with the JVM's own 5,000.
The quick compiler's code fell to 12.2 s, and the optimising compiler rose to 9.1 s from 0.8.0's 6.0. In that profiled round the new build was 0.7% dearer than 0.8.0.

**A job of 1,000 rows is still dearer,** with 8.3 s against 7.1. It loads 9,600 classes against 9,000, and no single method stands out. The lower threshold explains about 0.2 s.

## The series of the manual

`f2a0e005` and 0.8.0 ran three times in turn on seed 91, with every answer checked. The VM was of family 25, model 1, with `avx2`, `bmi2`, `sha_ni`, `vaes` and `vpclmulqdq`. Two workloads ran at a time, on 8 cores each.

| CPU seconds, as median (range) | 0.8.0 | `f2a0e005` | Ratio | Lead | Its goal |
|---|---|---|---|---|---|
| `wide` | 150.6 (148.2–151.0) | 147.4 (145.0–154.5) | 0.98 | 1.15 | 1.4 |
| `wide-time` | 151.3 (145.9–151.6) | 146.8 (146.6–155.7) | 0.97 | 1.40 | 1.6 |
| `nested` | 88.0 (85.2–90.2) | 86.1 (81.4–89.5) | 0.98 | 0.88 | 1.1 |
| `columns` | 77.7 (72.9–86.9) | 75.5 (73.6–75.7) | 0.97 | 0.84 | 1.0 |
| `pages` | 58.7 (53.4–60.2) | 57.6 (50.1–58.9) | 0.98 | 0.48 | 0.6 |
| `tiny` | 98.1 (86.9–101.0) | 92.3 (90.0–94.5) | 0.94 | 2.35 | |
| `counters` | 62.8 (60.4–64.6) | 60.7 (59.7–68.4) | 0.97 | 1.13 | |
| `blobs` | 30.5 (29.2–31.0) | 30.9 (30.5–32.9) | 1.01 | 0.37 | |
| `wide` on a warm worker over TLS | 142.7 (138.2–143.6) | 144.1 (142.8–147.4) | 1.01 | | |

All ranges overlap, so **no gain is claimed, and every goal for a lead is missed.** The manual's warm figure rose from 274,000 rows to 333,000 only through the change of machine: 0.8.0 makes 336,000 there.
The new worker's first job took 169.6 s against 161.9. No quiet machine with AVX-512 was at hand.

## Side by side again

These later rounds used `f2a0e005` on seeds 76 and 77, and are more exact than runs in turn.

| CPU seconds | 0.8.0 | `f2a0e005` | With `Tier2ProfileDelayFactor=30`, on seed 77 |
|---|---|---|---|
| `wide-time` | 175.9, 174.3; 183.7, 184.9 | 176.5, 172.6; 184.5, 186.7 | 179.9, 185.1 |
| `tiny` | 109.3, 113.4; 110.2 | **117.5, 117.7; 115.4** | 110.4 |
| `columns`, at 0.7 of its size | 74.5 | 68.3 | 72.1 |
| 1,000 rows | 6.4 | **7.4** | 9.4 |

That flag has the JVM profile sooner what was only warm in the training. It helps jobs of many files and costs the others more, so it was not kept.
`Tier0ProfileDelayFactor=10` added nothing to it. A threshold of 30,000 calls gave 1.01 on `wide-time`. Less feedback from the compilers' queue, no profiling in the interpreter and earlier compilation of loops were all within 1%.

**So `tiny` is still about 5% dearer than in 0.8.0,** although the runs in turn had suggested a gain. With the old threshold it took 125.8 and 123.6 s on seed 76. **It also peaks at 2.3 to 2.9 GB, against 1.3.**
At 0.4 of its size, the heap after a collection reached 620 MB against 310. The probable cause is what a job now keeps for each of its 450,000 files and tenants, but we took no heap dump.
The largest new cost in its profile is sorting the tenants' sums, with about 1%. Each file's four `Packer`s, which begin with 64 bytes, are the next thing to try.

## The released code

A quiet machine without AVX-512 timed `wide-time` on seed 97, five times in turn. 0.8.0 took 149.1, 152.2, 152.7, 141.0 and 133.8 CPU s, and `a8969c64` took 151.4, 145.7, 155.1, 134.8 and 136.0. That shows no difference.
