# Snappy: a decoder in Java against the library from clang

**Problem.** Spark, pyarrow and DuckDB write Snappy by default. The build of Google's library that we shipped decoded prose at 330 to
430 MB/s, and was a third of a run on such tables. It branches on each element's kind, which no processor can predict.

## Measured

`SnappyRace` and `scripts/build-snappy` (commit `ce7845f`, removed since), on real pages of the benchmark's tables. MB/s of output by the
thread's CPU time, median of 61 rounds in turn, on a busy Zen 5 VM. The clang build is Snappy 1.2.2 from clang 16 with AVX2.

| Pages | Shipped | clang | Java, plain | Java, vectors |
|---|---|---|---|---|
| Prose | 387 | 1,594 | 882 | 1,050 |
| Editor blocks in JSON | 434 | 1,833 | 924 | 1,197 |
| Repetitive logs | 1,823 | 5,465 | 2,979 | 3,648 |
| Short text values | 1,133 | 3,107 | 1,732 | 2,392 |
| UUIDs as text | 346 | 1,412 | 770 | 898 |
| Timestamps | 457 | 1,310 | 900 | 943 |
| Integers | 355 | 1,190 | 697 | 872 |
| Random bytes | 28,276 | 29,099 | 30,040 | 30,046 |

The same sources from gcc 12 gave 1.3 times the shipped build.

**We chose Java, though clang's build is 1.3 to 1.6 times as fast.** No Maven artifact that we know holds that build or its sources. It would
need a binary in git, or a C++ compiler and a download on every machine that builds. The Java decoder also checks every bound. The
price is about 0.5 CPU seconds for each GB of prose stored. `SnappyTest` holds both decoders equal to the library on sound blocks, on elements that the
library never writes, and on damaged blocks; a long run of 40,000 blocks of each kind, with 400,000 damaged copies, agreed.

## What was tried

All on prose, where the shipped build gave 320 to 360 MB/s in the same runs.

| Design | MB/s |
|---|---|
| One loop with the rare cases inside it | 640 |
| **The rare cases outside, a counted loop, tables by tag, 16 bytes copied** | 760 |
| The same with 32 bytes copied always (but 1,500 against 1,160 on short text, so the page's ratio now chooses) | 700 |
| The next tag's place by shifts, or by `Math.max`, and not from a table | 705, 680 |
| `Unsafe`, without bounds checks | 800 to 850 |
| One vector load and store | 780 to 830 |
| `System.arraycopy` of 32 bytes | 310 |
| Every byte's step computed beforehand, in words | 770 |
| **Every byte parsed beforehand, in vectors** | 1.35 times the plain loop |
| The same with copies of 64 bytes, or with absolute positions | No better |

**Wrong guess:** that the chain from one tag to the next was the limit. Shortening it gained nothing, and a loop that copied nothing at all
was still slower than clang's whole decoder. The limit is the number of instructions: the first loop had 60 an element, a third of them
spills for the rare cases. Staging the input at the end of the output array is what lets literals and copies share one path.

# The second vector decoder

**Problem.** Snappy was still a quarter to a half of a run on five tables, and a cold profile put 6 of its 10 seconds in
`ByteVector.intoArray`. We suspected vector code that ran before C2 had compiled it. **That was wrong:** the profiler charges a whole
compiled loop to its last inlined call. The compilation log showed no deoptimisation of a kernel. The loop was simply that slow.

We looked for a clang or Rust build on Maven Central again, in a list of its packages. It shows `snappy-java`, which is measured above,
and engines that hold a decoder inside a much larger library (RocksDB, DuckDB, Comet), which we did not try.

## Design

The first decoder parsed every byte in vectors, but still walked from element to element in its copy loop, at about 25 instructions each.
Now three passes run over 2 KB of input:

1. **Find.** In a window of 64 bytes each byte points to the tag after it. Four permutations give the 2nd to 16th successors, and five
   more give lane *n* the *n*th element. Their three bytes are stored side by side.
2. **Parse** 16 elements at once. One prefix sum gives each its target and, for a literal, its source. The checks are made here: a
   damaged copy gets a source outside the array.
3. **Copy** with one load and one store each. A long or overlapping element takes 64 bytes through a permutation that repeats its pattern.

The input is staged 2 KB at a time after the page, and no longer whole. So a page of literals is copied once, and not twice.

## Measured

MB/s of output by thread CPU time, all decoders in turn in one JVM, median of seven rounds, at a load of 50 to 100 on 32 cores.

| Pages | Plain | First vector decoder | Now |
|---|---|---|---|
| Prose (`pages`) | 962 | 1,259 | 1,986 |
| UUIDs as text | 787 | 1,043 | 1,351 |
| `columns`, from DuckDB | 799 | 1,145 | 1,535 |
| `columns`, from pyarrow | 989 | 1,323 | 1,873 |
| Java source | 1,050 | 1,561 | 2,175 |
| Small JSON objects | 1,372 | 2,253 | 3,263 |
| Repetitive JSON (`audit`) | 2,849 | 5,399 | 6,049 |
| Mostly zeros | 1,633 | 2,001 | 5,241 |
| Rising 64-bit timestamps | 777 | 942 | 923 |
| Consecutive 64-bit integers | 832 | 996 | 946 |
| Random bytes | 24,462 | 22,317 | 21,578 |

On prose that is 1.6 to 2.1 times the plain decoder, where clang's build had 1.8. We did not build that again. Rising integers gain
nothing. Each of their copies reads bytes that two recent stores wrote, so we blame failed store forwarding, but did not count it.

**The price:** it needs 64-byte permutations. A processor with AVX2 alone now takes the plain decoder, which is 16 to 30% slower than
the first vector decoder on most pages. We kept one vector decoder, not two.

## What was tried

| Change | Result |
|---|---|
| Helper methods for the five jumps | Half the plain decoder's speed. C2 stopped inlining at its node limit, and the vectors went to the heap. |
| Masks from constants, from locals, or from `fromLong`; the entry point carried in a vector or in a register | All within the noise. `find` is bound by latency, and is a third of the time. |
| All elements copied as wide, from a share of 1/16, 1/4 or 1/2 of wide ones | 1/2 was best. At 1/16, repetitive text was up to 17% slower than with the first decoder. |
| No wide loop at all | 0.88 of the first decoder on repetitive JSON, against 1.12 to 1.23 |
| A sample of a tenth of the size for the trial | The decoder was chosen no sooner. |
| Compiler thresholds at 0.01 of the usual, not 0.1 | Chosen 0.8 s sooner. At 0.002 it was later again. |
| The same, and the trial waits for the compiler | The trial takes 0.74 CPU s in place of 1.1. |

**Left:** a cold process still decodes with the plain loop for 1.5 to 2.5 s, half of it while the Vector API's classes load. On `pages`
that is 1.6 CPU s beside 3.3 in the vector decoder.

A long run of `SnappyTest` (30,000 blocks of each kind, 300,000 damaged copies, for each decoder) agreed with the library.

# Other codecs and page buffers

Cold profiles of `blobs`, `audit` and `readings` had 0.4 CPU s in `Page.content` outside the native libraries, of 17 to 42 in all. That
includes loading them, copies, CRCs and new arrays, which were 0.02 to 0.24 s on any table. So using uncompressed pages in place would
gain under 1%, and was not built. Nor was decompressing a large page in pieces.

**ISA-L** (from `com.intel.gkl:gkl:0.9.1`, with a copy to the heap) against libdeflate, on real gzip pages:

| UUID text | Timestamp text | Decimals and notes | `wide`'s payload | Its timestamps | `whale`'s columns |
|---|---|---|---|---|---|
| 1.46 | 1.17 | 1.07 to 1.12 | 0.87 | 0.71 | 0.74 to 0.86 |

Choosing by column would save about 4% on `invoices`, and nothing elsewhere. We left it out. It comes inside a genomics library, and if
the two differ on a damaged stream, a choice by timing could make two reads of one file disagree.
