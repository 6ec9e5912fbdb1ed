# A window on a large page

**Problem.** DuckDB writes plain strings in pages of up to 100 MB. Each reader held such a page twice, stored and decompressed. On `documents` the first touch of those
arrays took 2.1 of 20 CPU seconds, and `pages` peaked at over 3 GB on 8 cores. An earlier trial had timed only the codec, and so found no gain in decompressing in pieces.

## Design

`PageStream` gives 128 KB at a time, and `PageWindow` slides over them. The levels stay at the window's start. Neither names a fault: at anything unusual they decline, and the page
is decompressed whole and goes on at the same value. So one decoder still decides what is damage, and a value of any size is read.

- **The check of UTF-8 overwrites the lengths between values, and Snappy copies from earlier output.** So the window hands out nothing of its last 64 KB.
- A page with a CRC, of version 2, or in another codec or encoding is read whole. The writers that we know keep those small, apart from DuckDB under settings other than its defaults.
- Damage late in a page now shows after its first values. Those count for nothing, as with a chunk of several pages.
- A zstd frame that refers beyond its declared window is invalid, and may give other bytes as a stream than at once. No library that we know writes one.

## Measured

| | Whole | Window |
|---|---|---|
| `pages` at half size, peak GB on 8 cores, median of three | 3.1 | 1.9 |
| `blobs`, the same | 2.3 | 1.6 |
| Their CPU seconds, cold | 57, 43, 46 and 29, 27, 23 | 47, 46, 44 and 24, 26, 26 |
| `documents`, first touches of pages in one cold profile, CPU seconds | 2.1 | 0.3 |
| One warm thread on the archive of `pages`; of `blobs` | 1.24; 0.32 | 1.20; 0.28 |
| The same for `documents`, in zstd | 3.01 | **3.29** |

So the gain is memory, and the whole runs' CPU times are within their noise. zstd copies from a window of its own, so its pages get one only from 12 MB on.

**Two wrong turns,** both of which made `pages` half again as slow, since a page was decompressed nearly twice. One value of a few megabytes made the window decline, so it now widens once.
And a second read skipped 1,024 values at a time, which never fitted.

**The widening had a bug.** Levels of over 3 MB widened the window too, and so lay in the array that a later fall-back gave to another column. A tester's sound file was refused as damaged. Such a page is now read whole.
