# Assembling nested values a batch at a time

**Problem.** A walk over the type built each value, one part at a time. In a cold run of `nested` that took 13.7 of 51 CPU seconds,
without decoding and decompression. The canonical bytes could not change.

## Options

| Option | Why, or why not |
|---|---|
| A loop for each common shape | Four copies of the rules for NULLs, and a cliff at the fifth shape. Not built. |
| Gather each leaf's entries for whole rows, and drop the walk | Values must be copied at each page's end, a huge row needs arrays of its size, and a fault needs its row found afterwards. Not built. |
| **One loop for each node of the type, over entries that are decoded already** | Chosen. The walk stays for the edges of windows, for huge values and for faults. |

A node's size is a prefix sum over its children's, so no loop has an inner one. Sizes are known before a byte is written, which is what
bounds a batch: a binary search takes the rows that fit. Rows are treated as the elements of one list, so the same code takes the middle of a
long list, such as an embedding.

The batch names no fault. If a window's levels are unsound, two leaves disagree or a value is invalid, it declines, and the walk finds
the cause and the row. `NestedBatchTest` flips bits in levels, and requires the same rows or the same message from both. Removing any of
the three checks of levels failed it.

## Measured

Versions in turn in one JVM, by thread CPU time, in nanoseconds a row, with decoding. The load was 50 to 140 on 32 cores, and the
same code wandered by a third between runs.

| Table | 0.4.0 | Now |
|---|---|---|
| `nested`'s three columns, uncompressed | 380, 357 | 258, 245 |
| `nested`'s archive, with zstd | 870, 623 | 588, 502 to 525 |
| Lists of 768 floats | 21,800 | 12,800 |
| Maps of four short strings | 232, 253 | 219, 239 |

In cold profiles assembly fell from 13.7 to 6.2 CPU seconds, while SHA-256 took 2.4 in both. Part of that is the second read, which now
passes over rows by their levels.

**Wrong guess:** that branch-free loops would be three times as fast. The processors are shared, so they are short of instructions
more than of predictions, and a part still passes through five short loops. **Maps gained next to nothing:** a third of their time is the
sort, which moves each entry again.

| Change | Result |
|---|---|
| Levels checked once a window, and 32-bit floats converted in a loop of their own | Lists of floats from 16,400 to 12,800; nothing on the others |
| Strings of up to 32 bytes copied as four overlapping words, without a branch (`325d300`) | 270 against 258 for `System.arraycopy`. **Removed.** |
| The same up to 64 bytes | 275 |
| 96 rows at once, to stay in the first-level cache | 292 |
| `-XX:ArrayOperationPartialInlineSize=64` | A third off the copying in one profile, and no clear gain in a race. Not set. |

Leaves with equal levels share one search for elements, and a struct without NULLs skips its pass over the levels. These two were not
timed alone. Together they took those passes from 14% of the reader's profile to 10%.

What is left is flat: copying strings 21%, dictionaries 11%, unpacking 10%, and nothing else above 5%.
