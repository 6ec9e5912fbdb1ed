# Kernels for processors without AVX-512

**Problem.** The leads over ClickHouse were measured on a machine that probably had only AVX2, but the kernels had been tuned with AVX-512. Under `-XX:UseAVX=2`, cold profiles at a quarter of full size
showed two costs that [the earlier profiles](tables-on-which-we-lose.md) lacked. The plain Snappy loop took 5.2 of 22 CPU seconds on `pages`, 3.4 of 29 on `columns` and 2.7 of 42 on `nested`. And `nested` spent about 4 s in copying short strings.

**With AVX2, the reader now takes a fifth less on `nested` and `pages`, and an eighth less on `columns`. Whole cold runs gain 0 to 9%, so all three goals are still missed. By its profile, the main job gains about 1%.**

**Machine.** All figures are from four cores of a Zen 5 VM at a load of 20 to 150 on its 32, under `-XX:UseAVX=2` unless they say otherwise. No processor that really lacks AVX-512 was at hand.

## Each change by itself

One warm thread ran the versions in turn, file by file, each in its own class loader, and required equal sums of row hashes. A figure is the reader's CPU time over that before the change, in three rounds.

| Change | Table | Time after it | Kept |
|---|---|---|---|
| Snappy finds its elements in windows of 16 bytes, and parses eight at once | `pages` | 0.78, 0.75, 0.82 | Yes |
| | `columns` | 0.86, 0.88, 0.87 | |
| | `nested` | 0.93, 0.99, 0.98 | |
| The lanes of its prefix sum come from tables | `pages` | 1.00, 0.86, 0.92 | Yes. `columns` showed nothing. |
| Its next window's place is computed, and not branched to | Prose alone | A speed of 1.26 times the plain loop's, against 1.65 | No |
| A nested string is copied by two vectors, and a third restores what follows it | `nested` | 0.82, 0.84, 0.78 | Yes |
| The same in four interleaved turns, so that no load meets a recent store | `nested` | 0.95, 1.00, 1.03 | No |
| The same in place of AVX-512's masked store | `nested`, with AVX-512 | 1.03, 1.08, 1.14 | No, so the kernel has two forms. |
| Indexes are unpacked eight at a time | `columns` | 0.98, 0.99, 1.01 | Yes. A profile shows the loop about halved, and only its constants changed. |
| A dictionary's page is fetched ahead of the walk over its lengths, at any width | `wide-time` | 0.99, 1.00, 0.99 | Yes. In a profile the walk fell from 2.7% of the reader to 1.0%. |
| The row hash keeps its mask in a register | `nested`, `columns` | 1.03 to 1.13 | No |
| Its inner loop is kept from being unrolled | The same | 0.94 to 1.06 | No |

[We had thought](snappy.md) that the vector decoder needs permutations of 64 bytes. But a window of 16 bytes holds at most eight elements, so it needs fewer jumps, and the same code serves both widths.
With AVX-512 the reader's time on `pages` did not change (0.99 three times).

| Snappy's speed over the plain loop's | Java source | Prose | UUIDs | Logs | Mostly zeros | Timestamps | Small integers | Literals of about 24 bytes |
|---|---|---|---|---|---|---|---|---|
| AVX2, before the tables for the prefix sum | 1.6–1.9 | 1.6–1.9 | 1.3 | 1.2 | 1.5 | 1.1–1.3 | 1.7–2.0 | **0.86–0.94** |
| AVX-512 | 2.3–2.7 | 2.3–2.8 | 2.0–2.6 | 1.4–1.7 | 2.6–2.8 | 1.5–1.6 | 2.5–3.2 | 1.6–2.0 |

The last column loses, because such a literal skips a window unpredictably. `NarrowVectorsTest` runs the kernels' tests at 256 bits on any machine, and 20,000 blocks of each kind agreed with Google's library.

## Whole cold runs

These are CPU seconds at half of full size on a new seed, as the median and range of three runs in turn, with every answer checked. A fuzzer shared the cores. *After* also holds 40 minutes of other work on the product.
ClickHouse was free to use AVX-512, and a cold start's 10 s weigh twice as much as at full size, so these leads are lower than the goals' would be.

| | Before | After | ClickHouse | Lead |
|---|---|---|---|---|
| `nested` | 67.1 (64.0–70.2) | 61.2 (58.1–63.5) | 54.1 (49.1–59.3) | 0.81 → 0.88 |
| `columns` | 53.1 (51.7–54.9) | 49.2 (47.8–53.1) | 39.5 (38.0–39.5) | 0.74 → 0.80 |
| `pages` | 41.5 (40.4–43.5) | 41.4 (39.7–41.5) | 15.4 (13.5–15.7) | 0.37 → 0.37 |
| `wide-time`, at 0.15 | 46.9 (43.3–47.0) | 44.5 (43.9–49.3) | | |

`pages` should have gained 3 s. Run at once on another seed, it gave 43.3 → 40.5, 40.3 → 39.5 and 48.5 → 45.7. In profiles at a quarter, Snappy fell from 5.9 s to about 3.8, and its trial and compilers took back about 1.

## Inflating without AVX-512

Inflate is the main job's largest part, and [the lanes](inflate-in-lanes.md) need AVX-512. Scalar lanes [had lost before](other-codecs.md), but so had gathers until their second attempt, so we tried again. `6afcdfec` has the prototypes.
On 61 MB of `wide-time`'s pages, libdeflate takes about 28 cycles for a token of 6.3 bytes, and 28% of the tokens are literals.

| Design | Speed over libdeflate's | Why not more |
|---|---|---|
| One loop without branches, whose table joins a literal with the length after it | 0.85–0.88 | The compiler made 90 instructions a step, with many spills. |
| Four lanes in one block, and then passes that form the tokens and copy them, in plain Java | 0.61–0.64 | The middle pass was not vectorised, and a call for rare tokens spilled every lane. |
| The same with vectors in those passes, and rare tokens outside the loop | 1.02–1.11, and 0.96–0.98 when the machine was busiest | A lane's step has 29 instructions, and takes half of the time. |
| With a separate table of distances | 1.11–1.16 | |
| Two or three lanes; tables of 10, 12 or 13 bits; passes of half or twice the length | 0.85–1.12 | |

We had estimated 1.7, from 47 instructions a token at 3.5 a cycle. The loop retired only 2.4 a cycle. A decoder without branches wins only the cycles that libdeflate loses to mispredictions, and on a busy machine the core's other thread
probably uses those already. A worker keeps all threads busy, and the processors that lack AVX-512 are narrower than this one. So a third inflater would gain 0 to 4% of a job, and was not built in.

## What is left of the main job

Percent of a warm worker over TLS, with AVX-512, on three cores and a job of 6.7 million rows. So small a job overstates what follows the number of tasks.

| Part | Share | What could be saved |
|---|---|---|
| Inflate and zstd | 30 | Nothing that we know |
| The kernel | 12 | Reading sockets is 4, and switching threads 5. |
| SHA-256 | 9 | Hashing several files at once [lost twice](sha-256-in-lanes.md). |
| Compilers | 6 | They were still at work in the third job. |
| The collector and its barriers | 5 | The heap shrinks after each marking, so large arrays start the next. Only [more memory](warm-worker-by-processor.md) has helped. |
| The row hash | 5 | About a sixth of its instructions |
| Calls to the leader | 3 | |

No other method has over 1.5%. An object's bytes are copied twice in Java: from the TLS buffer into the file's (1.1%), and in pieces of 1 KB into SHA-256 (1.0%), which also fetches them from memory. The store's CRC, with a small copy of its own, takes 0.9%,
and the blocks' CRCs, which serve second reads, take 0.6%. A local file is read twice by design. Only a local file that is too large to hold is read a third time, whose saving [is 1.5%](tables-on-which-we-lose.md).

A cold process adds 10 to 12 s on this busy machine: about 3 each for the two compilers and the interpreter. No method has over 0.3 s of it. First touches of memory took from 0.2 to 2.9 s, and varied more between equal runs than with the table.
