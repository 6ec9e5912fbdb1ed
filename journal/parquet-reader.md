# The Parquet reader

**Problem.** `baseline` reads through parquet-java, one value and one array at a time, with a whole row group in memory. It
also needed a second walk over all page headers, because it stops at the footer's count and allocates whatever a header
asks for.

**Choice.** A page-level reader of our own. It holds one page a column, cuts batches so that they lie within one page of
every column, and points into the page for strings. parquet-java remains as the generator's writer and as a reference in
the tests.

## Old and new

The scanner alone (read, convert, place, hash, and fingerprints on the source), without the file's SHA-256. Process CPU
time from `ScanBenchmark` on 4 threads: the first round, then the range of three more. Old and new ran at the same time, on
a 32-core AMD EPYC under a load of about 100 from other work, so trust the ratios more than the figures.

| Data | `baseline`'s scanner: first; warm | Now: first; warm | Warm, about |
|---|---|---|---|
| 4 M wide rows, gzip source, ns a row | 6,968; 4,655–5,108 | 1,798; 1,148–1,198 | 4.3 times |
| The same, zstd archive | 5,740; 2,945–3,160 | 2,110; 940–1,080 | 3.0 times |
| 20 M narrow rows, unsorted gzip source | 3,196; 2,537–2,748 | 542; 408–429 | 6.4 times |
| The same, zstd archive | 1,756; 1,218–1,406 | 320; 160–182 | 8.5 times |
| 50,000 files of 10 rows on average, µs a file | 360; 112–119 | 87; 24–31 | 4.2 times |

Decompression and CRCs alone (`Decompress`, one cold run under the same load) took about 730 ns a wide row on either side,
205 and 60 ns a narrow one, and 23 µs a tiny file. So wide rows are within 1.3 to 1.6 times the floor, and the largest
other cost is the row hash, about 15% of the profile. Narrow rows are at 2 to 3 times the floor.

## What mattered

- **The compiler cost more than the scan.** On tiny files the optimising compiler took 35% of a 20-round profile, because
  each method that runs once a page or batch got a copy of every loop below it. Five rounds on 8 threads took 22.6 CPU
  seconds as they were, 11.2 with those methods marked `dontinline` (chosen, since it touches nothing else), 10.5 with
  `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`, and 13.4 with `-XX:InlineSmallCode=600`. One run each.
- **Profiled code does not scale.** In a 32-thread `verify` of narrow rows, one accessor that copied AES blocks through a
  `VarHandle` took 9% of all samples, all before it was optimised. With bulk copies, the scanner's time in profiled code
  fell from 4.1 to 1.2 sampled seconds.
- **Footers are parsed in place.** The generated Thrift classes are used only for a schema that has not been seen; the last
  eight are known by their bytes.
- **Batch size hardly matters.** 256, 512, 1,024 and 2,048 rows were within the noise, with 1,024 and above perhaps 15%
  ahead on narrow archives. We had expected 256 to win by fitting the first-level cache.
- **Pages are lazy** (not timed). A page is decompressed when a row of it is asked for, so a drill-down reads key columns
  and skips the rest wherever no row is wanted.

## How it is checked, and what that found

| Check | Result |
|---|---|
| Random files of every type, encoding and page layout, against parquet-java and DuckDB | 3,000 files against each, no difference |
| 434 files written by pyarrow 25.0, Polars 1.44 and fastparquet 2025.12 from the same tables (once, not in the suite) | All gave the same rows |
| The Apache project's sample files | Read, or refused by name |
| Jazzer, comparing with parquet-java | One finding, then none in 22 million inputs (17 minutes) |

Jazzer's finding came after 1.2 million inputs: an RLE run of length zero, which the format forbids. This reader passed
over it, and parquet-java repeats its value for ever. A file that two readers see differently is no evidence, so it is now
refused.

Once values were kept as two words, the fuzzer found nothing in 49 million more inputs. But it compared only encodings, which
cut a value to its length, while the hash takes the words whole. It now checks the words too. That caught a planted bug, a NULL
that kept its neighbour's second word, and nothing else in 21 million inputs.

The test under a 48 MiB heap failed at first. We blamed the collector's rounding of large arrays and lowered the reader's
share of the heap from a third to a quarter, which did not help. The cause was the row-by-row interface, which copied a
row's first values before the limit refused its later ones.

**Stricter than other readers.** Bytes or runs left in a page after its last value are refused, so that counts which all
agree cannot hide rows. Up to 16 zero bytes are allowed as padding, and so are spare bits in a last packed group, which no
reader can tell from values.

## Later trials

Other builds of the codecs, on pages of generated files, in MB/s of output on one thread (best of seven). None was worth a change: ISA-L wins
only on hex text, and has no well-kept Java binding.

| | Wide rows | Narrow rows |
|---|---|---|
| **libdeflate, from aircompressor** | 1,281 | 704 |
| libdeflate, from jlibdeflate 0.1.0 | 1,262 | 726 |
| libdeflate 1.26 | 1,219 | 707 |
| ISA-L 2.32 | 1,102 | 877 |
| **zstd, from zstd-jni 1.6.0** | 1,577 | 1,585 |
| zstd 1.5.7 | 1,449 | 1,552 |
| zstd, from aircompressor | 1,321 | 1,392 |

Skipping what a batch shares saved 30 ns of a narrow pair's 365: a gather copies only the fields in which a dictionary's entries differ, a
constant shard column is placed once, and microseconds are divided by a constant. Unpacking four dictionary indexes from one load saved nothing,
and was dropped.
