# Inflating in vector lanes without gathers

**Problem.** Inflate is the largest single part of a warm worker's time on wide rows: 18% of a profile here, and 30% in an earlier one on Intel. libdeflate spends about
20 cycles on a token, much of it on mispredicting whether the next is a literal or a match. [An earlier attempt](other-codecs.md#inflating-one-block-in-many-lanes) never beat it.
A second prototype had 1.6 times its speed on Intel, and was unmeasured on AMD with AVX-512.

**The lanes now inflate text at 1.5 to 1.9 times libdeflate's speed. A warm job gains about 7%, so the goal of 1.2 times the rows is missed.**

**Machine.** All figures are from a VM on AMD Zen 5 (`avx512f`, `avx512bw`, `avx512vbmi`, `avx512_vbmi2`, `gfni`) without hardware counters, at a load of 25 to 100 on its 32 cores.
Its speed drifted by a third within minutes. So decoders ran in turn on 8 MB at a time, by thread CPU time, with every byte compared. Intel was not measured with this design.

## Steps

Speed over libdeflate's on 81 MB of pages of `wide-time`, as the range of a run's rounds. The ratio falls when the machine is busiest, probably since a core's other thread then fills libdeflate's stalls.

| Design | Ratio | What the profile showed |
|---|---|---|
| The prototype: 32 lanes of 32 bits, three gathers a token | 1.25–1.48, and 0.91–1.06 on `generate`'s rows | Half the time was the step with the gathers, about 150 cycles for 16 tokens. |
| 64 lanes of 16 bits, no gather, two binary searches | 0.66–0.76 | Three small methods were not inlined, and their vectors went to the heap. |
| The same with literals looked up in a pass of their own | 1.33–1.47 | A token was one chain of about 300 cycles. |
| A search of two levels, distances by direct tables, a faster table builder, a longer lead | 1.46–1.89 | Copying 23%, the token step 33%, parsing 13%, transposing 15%, headers and joins 12% |

- **Input.** Every eight tokens, 32 bytes are copied for each lane and transposed. A lane then picks its three words by 21 blends.
- **Literals and lengths.** A canonical code needs no table by bits: six comparisons give a codeword's length, and one addition its rank.
- **Distances.** Two tables of 64 entries, one for the codewords that start with some ones. About one token in 1,400 fits no table or has 32 bits. Its lane waits, and plain code helps it.
- **Safety.** A lane's tokens count only from a bit at which the true path arrives. Headers, stored blocks and every refusal are `StrictInflater`'s, and gzip's CRC is still checked.

| Also tried | Ratio, against 1.5–1.65 beside it | Kept |
|---|---|---|
| A lead of 16, 32 or 48 tokens before a lane counts | 1.38–1.63, 1.47–1.66, 1.44–1.74 | 48 |
| 32 or 128 lanes (separate runs) | 1.43–1.63, 1.51–1.73 | No. zlib's blocks have 16,000 tokens, so 128 lanes mostly fall into step. |
| Arrays aligned to cache lines | About 5% more | No. Only arrays of megabytes are aligned, and each reader would need three. |
| Touching the output ahead of the copies | 1.35–1.61 | No |
| Passes of a quarter of the size | 1.31–1.52 | No |

## Roofline

By the machine code, a token costs about 30 instructions: 13 in the lanes, of which a quarter go to the lead and to lanes that have ended, 4 to parse, 9 to copy and 4 for headers and joins.
It takes about 12 cycles. A copy alone takes 4, since it is an unaligned store to a page that does not fit the cache. So even free decoding would end at about five times libdeflate's speed,
and the whole job would gain another 9%. We know of no single change that gives more than 1%.

## Tests

Besides 3,000 seeds of `StrictInflaterTest`, which writes codes of any shape and damages them, Jazzer ran 978,000 inputs against zlib and the plain decoder. Neither found a difference.
At narrower widths the JVM emulates the lanes, and five seeds ran.

## Which pages

Tried on all pages, the lanes lost on some. Base64 has codewords of one length, which never fall into step, and runs of numbers make each copy wait for the last.
A rule by a page's ratio of compression missed several of those. So the first block's codes decide: a quarter of the tokens must be matches from over 32 bytes back, and the page must store 8 KB.

| Pages | All in lanes | With the rule |
|---|---|---|
| `wide-time` from PyArrow; DuckDB; Polars | 1.6–1.9; 1.8–2.2; 1.4–1.9 | 1.5 for the first, in a busier run |
| This project's sources; `nested`; `columns` | 1.6–1.8; 1.5–1.7; 1.0–1.2 | 1.0–2.0; 1.4; 1.1 |
| Hexadecimal; prices; small integers | 1.6; 1.6; 1.3 | 1.9; 1.3; 1.3 |
| Base64; random floats; Huffman only | 0.55; 0.8; 0.6 | 1.0 each |
| Runs of equal numbers; stored blocks | 0.65–0.8; 0.45 | 1.0 each |

## The trial

Compiling the kernels costs 1.5 CPU seconds, and they save half a second a GB. The trial first started after 1 GB, where a job could not earn it back.
One of 3.5 million rows, just past that mark, took 20.4, 21.0, 20.4 and 23.0 CPU seconds with the trial, and 18.8, 20.4, 18.2 and 22.5 in turn without it. 0.8.0 took 15.4, 16.4, 18.5 and 17.1. A later series showed no gap: 19.8, 19.7 and 19.0 without the trial, against 19.6, 19.6 and 19.4 for 0.8.0.
So it starts after 4 GB. **A cold job that inflates 4 to 7 GB loses up to 1.5 s,** and by the same estimate a longer one gains 1.5 s less than the figures below, which had the earlier start.
Thresholds a tenth as high cut the cost to 1.0 s, but low thresholds have [made kernels allocate](compiler-flags.md) before. Without 512-bit vectors no trial starts, and libdeflate stays.
There is no form for AVX2, which has neither permutations nor variable shifts of 16 bits, and scalar lanes had lost already. We did not build one.

On a sample of 120 KB the lanes won by only 1.2, probably since the processor learns libdeflate's branches by heart. The sample has 768 KB now.

## Whole jobs

`wide-time` at 0.12 of full size, on a new seed, over TLS, on a worker of three cores. Each figure is 0.8.0's CPU time over the new build's, and every answer was checked.
The later builds hold other work too. Equal jobs differed by a quarter, so most series ran both workers at once on the same cores.

| Series | First job | Later jobs |
|---|---|---|
| First build, in turn | 1.05 | 1.06, 1.16, 0.99 |
| The same, at once | 0.99; 0.97 | 1.10, 1.03, 1.04, 1.08; 1.11, 1.04 |
| A later build whose [trial timed out](bugs/crowded-machine-ends-a-trial.md), so without lanes | 0.96 | 1.08, 0.96, 0.93, 0.96 |
| Final build, three workers at once | 1.00 | 1.07, 0.96, 1.00, 1.10 |
| The same with the lanes kept from winning | 0.86, with a full trial | 0.91, 1.05, 1.02, 1.05 |
| Final build, two workers at once | 0.96 | 1.01, 1.01, 1.08, 1.11, 1.07, 1.13 |

Profiles are steadier. In two of them inflate fell from 5.5 to 3.5 of 30 CPU seconds, and from 5.2 to 3.3 of 26. **So the lanes by themselves save about 7% of a warm job.**
We had expected 12%, from inflate's larger share on Intel. We suspected that the JVM unloads the kernels while it reads the archive, but its log shows one compilation of each.

Cold, from local files and at once, the ratios were 1.16, 1.16 and 1.19 with AVX-512, 1.19, 1.12 and 1.19 under `-XX:UseAVX=2`, and 1.15, 1.16 and 1.12 with plain kernels.
So no width loses. The gain is the same without the lanes, so it is not theirs, and we did not find its cause.

What is left of a warm job of 23.5 s:

| Inflate | zstd | Kernel | SHA-256 and other intrinsics | JDK's classes | Parquet | Compilers | JVM and collector | Row hash | The rest |
|---|---|---|---|---|---|---|---|---|---|
| 3.3 | 3.0 | 2.5 | 3.1 | 1.9 | 1.4 | 1.4 | 1.4 | 1.3 | 4.2 |

Page buffers are humongous objects in a heap of 1.5 GB, and start many concurrent collections. `-Xms` at the full heap cut the collector and the JVM from 1.5 s to 0.5 in one profile,
and the job by 2 to 8%. It raised the peak from 1.2 to 1.8 GB, and was not tried on more cores, so it was left out. A quiet machine later [showed only 1%](warm-worker-by-processor.md), and other arrays as the cause.

## zstd

The prototype that gives each lane a block ran here at 1.05 to 1.21 times the library's speed with batches of 8 MB across files, and at 0.98 to 1.10 within a column chunk.
zstd is 12% of the job's profile, so the job would gain under 2%, and the bar was 3%. Its four gathers a step cannot become permutations, since each lane has tables of its own. It was not built in.

## UTF-8

The vector test has 5 to 18 times the plain loop's speed on its sample, by the width of the vectors. `wide-time` gains nothing, since testing its text is 0.4% of the job with either.
Its trial costs 0.3 s, and starts after 512 MB of text that is not ASCII.

## Seeing that a kernel is compiled

`tools/benchmark/kernels.py` races each kernel against its plain twin at each width, and counts the bytes that each allocates. Time alone is a poor sign, since a kernel that allocates can still win.
With one helper of the lanes kept from being inlined, it showed 4.4 MB a run and 0.62 times the plain speed, and failed.
The compiler stops inlining a class's own methods once the caller has 18,000 nodes, even against `CompileCommand=inline`. The Vector API's methods are exempt, so long kernels call it directly.
