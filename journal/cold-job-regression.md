# The cold job had become dearer than 0.8.0's

**Problem.** On AMD family 25, which has no AVX-512, seven runs in turn of `wide-time` (seed 74, eight cores) took 142.5, 132.9, 132.1, 134.0, 138.0, 134.9 and 138.8 CPU s with 0.8.0.
`82025159` took 144.3, 139.5, 149.6, 142.7, 147.7, 148.0 and 144.2, which is 7% more. `4733ff5c` was like it. On Zen 5 under `-XX:UseAVX=2` it was about 199 against 215.

**No loop had become much slower. More code ran before the JVM had optimised it.**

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
it keeps sums by shard and by tenant, the extent of the keys, and warnings. `Dictionary.findStarts` spent 1.4 s there too, against none in 0.8.0, since the training no longer had it optimised.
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
