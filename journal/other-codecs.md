# Three new tables, Brotli, and gzip in an archive

**Problem.** The reader's goals were [missed](reader-floors.md). We wrote three tables with other writers and keys of uneven length, and profiled them before any tuning.
Brotli's decoder in Java took 15.5 of 26.8 CPU seconds on `crawl`, and zlib 5.0 of 22.6 on `mail`. No loop stood out on `traces`.

**Those two got faster, and the others did not.** All figures are single runs on 8 cores of a busy Zen 5 VM, where equal runs differ by 3% or more. The peers, 0.6.0 and a warm worker were not timed again, so no goal is shown met.

## Before and after

Cold CPU seconds of `74c7fc02` and `8871a96b`, which ran at once on the same cores. The new tables have 0.12 of full size, and the others a quarter. The second build has other work on start-up and buffers too.

| | `crawl` | `mail` | `traces` | `blobs` | `pages` | `columns` | `nested` |
|---|---|---|---|---|---|---|---|
| AVX-512 | 20.5 → 14.7 | 20.4 → 18.1 | 14.8 → 14.5 | 12.9 → 12.4 | 17.9 → 18.0 | 32.1 → 31.7 | 30.2 → 29.8 |
| `-XX:UseAVX=2` | 23.3 → 15.6 | 20.2 → 18.0 | 15.8 → 16.1 | 12.3 → 12.1 | 19.0 → 18.1 | 32.2 → 33.0 | 33.8 → 34.8 |
| Peak GB | 1.5 → 0.9 | 1.3 → 1.2 | 1.2 → 1.2 | 1.5 → 1.3 | 1.5 → 1.4 | 3.4 → 3.1 | 1.5 → 1.5 |

| Change | By itself | Kept |
|---|---|---|
| Native Brotli | Its part of a profile fell from 15.5 s to 3.0. | Yes. The decoder in Java stays for other platforms. In one trial, the native one took no flipped bit of three streams that the other refuses or reads otherwise. |
| `StrictInflater` for an archive's gzip | 649 and 473 MB/s on two tables, against zlib's 305 and 249, and libdeflate's 822 and 659 | Yes. It takes only complete codes, the CRC is checked, and zlib decides whatever it declines. |
| `memcmp` for the second read | 0.11 s on `blobs`. `MemorySegment.mismatch` ran as a Java loop, and took 0.2 to 1.7 s on tables of that size. | Yes |
| Long literals start no trial of the vector Snappy decoder | It spares `blobs` a trial that takes 0.7 s alone. | Yes |
| Other compiler thresholds for the trials, or no C2 for the Vector API's own methods | None, or up to 3 s worse | No |
| Batches of 2,048 or 4,096 rows | `nested` 1 to 4% slower; `columns` from 3% faster to 1% slower | No |
| A heap that starts at its full size | 0.5 GB less on `columns`. It seemed to save a fifth in runs in turn, but saved 2 and 9% at once, and nothing on two other tables. | No |

## Inflating one block in many lanes

Inflate is about 30% of the main job. Huffman codes synchronise by themselves, so lanes can start anywhere in a block, and be joined where their places meet. Commit `bb70d68a` has this.
It gave the right bytes, and wasted only 6 to 20% of its tokens, but **never beat libdeflate.**

| Design | Speed over libdeflate's |
|---|---|
| One plain loop, which we kept | 0.72 to 0.79 |
| Eight scalar lanes, and a second pass that copies | 0.69 to 0.73 |
| The same with vector copies | 0.80 to 0.88 |
| 16 to 48 lanes with AVX-512's gathers | 0.76 to 0.90 |

We had expected gathers to decode a token in 1.6 ns. They took 3.3 to 4.2, since 3 to 8% of the tokens were too long for the tables or for 32 bits, and left the loop. We did not time the gathers apart from that.

## Why the goals stay missed

CPU seconds in one cold profile at full size, at a load of about 25:

| | All | SHA-256 | System calls, mostly reads | Codecs | Row hash | Compilers and interpreter |
|---|---|---|---|---|---|---|
| `blobs` | 28 | 7.4 | 3.7 | 0.6 | 1.8 | 6 |
| `pages` | 41 | 7.6 | 6.7 | 8.9 | 1.7 | 7 |
| `columns` | 55 | 7.0 | 3.1 | 6.9 | 5.2 | 7 |
| `nested` | 72 | 6.3 | 3.4 | 15.9 | 4.4 | 9 |

The peers pay for no checksum, second read or compiler, and SHA-256, the reads and warm-up are over half of `blobs` and `pages`. On the other two, no further method has over 4%.
