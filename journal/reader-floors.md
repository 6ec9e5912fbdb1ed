# What is left to gain in the reader

**The reader's loops are a small part of a cold run.** At a quarter of full size, one warm thread decodes and hashes `blobs` in 0.6 CPU seconds, `pages` in 2.4 and `columns` in 5.
A process's third job takes 6, 10 and 13, and its first 14, 22 and 29. The first gap is mostly SHA-256 (0.6 s a GB) and the two reads (0.5), and the second is warm-up.

## Method

Whole runs varied by 15% even on a VM that ran nothing else, so no change below could be judged by them. For loops, one thread ran both versions in turn on 120 MB of a table's files, each in its own class loader.
We took each file's least time, scaled it to the table, and required equal sums of row hashes. For warm-up we compared the parts of cold profiles.
`documents`, `embeddings` and `counters` were written as tables that nobody had tuned for, at 0.15 of full size.

## Loops

| CPU seconds of one warm thread | Before | After | With `-XX:UseAVX=2` |
|---|---|---|---|
| `documents` | 8.0 | 3.9 | 8.0 → 3.9 |
| `embeddings` | 3.4 | 2.1 | 3.5 → 2.3 |
| `nested` | 8.4 | 7.5 | 11.8 → 11.2 |
| `blobs` | 0.61 | 0.56 | 0.68 → 0.61 |
| `pages` | 2.46 | 2.34 | 4.7 → 4.5 |
| `counters` | 2.20 | 2.11 | 2.55 → 2.45 |
| `columns` | 4.98 | 4.88 | 7.5 → 7.2 |

| Change | Gain by itself | Kept |
|---|---|---|
| JSON's syntax is checked on the bytes, not by a parser. `JsonSyntaxTest` holds both equal. | All of `documents`' | Yes |
| Levels are bytes, tested 64 at a time as bit masks. Leaves of one length need no sums, and nothing is zeroed first. | All of `embeddings`', and 4% of `nested` | Yes |
| A nested string is copied by one masked store | The copy from 8% to 5% of `nested` | Yes |
| `-XX:ArrayOperationPartialInlineSize=64` instead. It is 0 on AMD. | The same | No: it changes every copy in the process, and no trial checks it. |
| [A window on large pages](page-windows.md) | That of `blobs` and `pages` | Yes |
| Floats are held to their bounds as bits, and converted in place | That of `counters` | Yes |
| An exact bound is looked up once in the dictionary | For every dictionary, `columns`' archive took 15% **longer**: small files have an entry for nearly each row. | From 16 rows an entry, for 2% at most |
| A kernel for pairs with a constant header | 1 to 3% | No |
| Messages sorted by length, so that the hash's loop is predicted | 2% on `nested`, and −2% on `wide` | No |
| Batches of 512 rows | −2 to −5% | No |

## Warm-up

| Change | CPU seconds in cold profiles | Kept |
|---|---|---|
| Scans yield while a vector trial runs. It had taken two seconds, on half a core. | Snappy and the plain hash on `pages`: 4.0, 3.6, 4.1 → 2.8, 3.1, 2.9. On `columns`: 3.6, 3.4, 3.6 → 3.4, 2.3, 3.2. | Yes |
| Low thresholds for SHA-256, `mismatch` and the calls of XXH3 | XXH3 on `pages`: 1.4, 0.8 → 0.4, 0.4. The other two had each cost 0.5 in one profile of several. | Yes |
| A large file gets helpers only for idle cores. Fifteen readers had run on 8. | First touches on `columns`: 3.6, 1.0 → 1.0, 0.6, but up to 4.1 in later runs. With the two above, its peak fell from 3.2 to 2.7 GB, and whole runs from 29, 26, 26 to 24, 24, 24. | Yes |
| Difference tables are merged in bulk | That loop had taken 0.2 to 1.2, unoptimised. It was not profiled again. | Yes |
| The training leaves more methods to the interpreter | The compilers −0.3, and the interpreter +0.4 | No |
| Trials at the process's start; a small heap with regions of 1 MB; no huge pages | None beyond the noise of three whole runs. The small heap saved `columns` 0.7 GB. | No |

About 4 s of compilers, 2 s of interpreter and 1 to 2 s of unoptimised code remain in every cold run.

## Other writers' settings

Milliseconds for 150,000 mixed rows from pyarrow, on one warm thread. Polars reads and hashes them.

| | As a source | As an archive | Polars |
|---|---|---|---|
| Delta encodings and split streams | 13 | 15 | 40 |
| Snappy | 20 | 25 | 41 |
| INT96, page CRCs and a sort order | 11 | 15 | 19 |
| gzip | 43 | **88** | 62 |
| Brotli | **160** | **265** | 114 |

An archive's gzip then went through zlib, since libdeflate takes codes that query engines refuse, and Brotli's decoder was in Java. Both have [faster decoders](other-codecs.md) now.
On `wide`, the codecs are two thirds of the reader's time, the row hash 8%, the read-back checks 4%, and footers 3%.

## The goals are missed

[The manual](../docs/performance.md) has every figure, at full size.

| | `nested` | `columns` | `pages` | `blobs` | `counters` | `documents` | `embeddings` |
|---|---|---|---|---|---|---|---|
| Speed over 0.6.0's, in turn, with [the earlier changes](comparing-reads.md) | 1.10 | 1.25 | 1.29 | 1.25 | 1.23 | 1.77 | 1.54 |
| Cold lead over the fastest peer | 0.76 | 0.74 | 0.42 | 0.35 | 1.31 | 0.65 | 0.62 |
| Its goal | 1.3 | 1.1 | 0.7 | 0.55 | | | |
| Warm lead, with a goal of 0.9 | 1.23 | 1.26 | 0.61 | 0.56 | 1.96 | 0.98 | 0.86 |

A warm lead of 2 is reached on two tables, not four. On `pages` and `blobs`, SHA-256 alone takes a fifth and a half of the fastest peer's time.

The cold runs of `nested` and `columns` took over 40 s more than the warm ones, so we suspected the launcher's flags. That was wrong: a worker's compiler thresholds, shorter delays of profiling and a heap of 16 GB
each changed three runs at full size by 5% at most. With half of the VM idle the same cold runs took 98 and 84 s, not 120 and 102. So about half of the gap was the neighbours' load, and the warm leads are flattered by it.
