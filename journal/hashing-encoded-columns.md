# Hashing columns as their files encode them

**Problem.** From a decompressed page to a row's hash, 0.4.0 took about 10 ns a value on the table of 100 columns, and 44 ns a row on
`readings`, whose decompression takes 5. No step was slow. There were many steps, each over every row: unpack the levels, look up the
dictionary, convert, spread around the NULLs, describe the lengths, list the long values, multiply. And each column had 24 KB of arrays of
its own, so 100 columns did not fit the 1 MB cache.

**Choice.** A batch reaches the scanner as `ColumnValues`: entries, an index for each value, and the rows that have a value.

- A row's NH sum is a sum of one term for each column. A dictionary's terms are computed once, and a row then costs one vector addition,
  however long the entry. A column that is constant in a batch, such as one from the path, costs nothing a row.
- Every row gets a NULL's term, and the rows with a value the difference. So a column that is mostly NULL costs only its values.
- The shard, the bucket's mix and the fingerprint's are computed once for each entry of a key's dictionary.
- Columns outside the key are hashed as soon as they are decoded, and share one vector for each type.

The hash, the buckets and the fingerprints are unchanged. A checksum over all three, on samples of seven workloads, equals 0.4.0's.

## Method

The machine's load was 35 to 130 on 32 virtual cores, and the same code gave 300 and 450 ns for the codec in two runs. So one thread ran
the versions in turn, file by file, each in its own class loader, for 8 to 15 s. Figures are the sum of each file's best time, in
nanoseconds a row, **decompression included**, and wander by 2 to 4%. Those marked *profile* are shares of one such run, and are rougher.
Those marked *matrix* are for one pyarrow column of 200,000 rows beside two int columns, which alone take 11 ns.

## Each change by itself

| Change | Table | Before | After | |
|---|---|---|---|---|
| `ColumnValues`, with terms added by vectors (`e44bea2`) | columns | 1,406 | 963 | Kept |
| | readings | 50.5 | 30.8 | |
| | whale | 201 | 193 | Its dictionaries are too large to share |
| The same with terms added in plain code, into six arrays | columns, *profile* of that loop | 157 | 67 with vectors | **Dropped** before it was committed |
| Pages of arrays fetched ahead of their lengths (`2420273`) | audit | 436 | 366 | Kept |
| The same | pages | 5,430 | 5,216 | |
| Batches of long values cut to 256 KB | pages | 5,216 | 4,876 to 5,091 | Kept; nothing on audit |
| AES compiled after 300 calls, not 30,000 | whale, *profile* | 9 to 19 | 1.4 | Kept, as a JVM flag |
| Timestamps by a reciprocal, booleans by words, both sums finished in one pass | readings | 30.4 | 28.4 | Kept |
| Decimals' zeros stripped in vectorised loops (`b4fed1d`) | columns, *profile* | 37, and 77 without branches | about 10 | Kept |
| String bounds checked a word at a time (`5bf6bb5`) | URLs, *matrix* | 39.9 | 34.0 | Kept |
| The same, and one pass for bucket and fingerprint | text keys, *matrix* | 52.5, 63.2 | 42.9, 47.6 | Kept |
| A range decided by first words | *matrix* | 29.3 | 14.9 | Kept |
| The shard column's dictionary shared up to 32,768 entries (`1d69185`) | 5,000 ints by a map, *matrix*, on a slower minute | 82 | 30 | Kept |
| | 20,000 strings by a map | 219 | 68 | |
| Carries of long values put right after the loop | 1,750 bytes, kernel alone | 100 | 94 | Kept |
| A loop of its own for pairs with a constant word (in `e44bea2`) | columns, whale | 686, 138 | 660, 135 | **Removed**: about 1% of a run |
| Batches of 256, 512, 2,048 or 4,096 rows | four tables | | within 3%, or worse | **Dropped** |
| Touching a large dictionary's entries before reading them | whale | 148 | 145 | **Dropped** |
| Other limits for sharing (2,048 entries, 16 rows an entry, 64 ints) | four tables | | within the noise | **Dropped** |
| Terms aligned to cache lines | one addition, kernel alone | 1.42 | 1.16 | **Not built**: the JVM moves arrays |
| Two dictionary columns in one loop | two additions, kernel alone | 2.8 | 1.35 | **Not built**: about 1.3% of a run on columns |

## Against 0.4.0

Both versions ran at the same time in two processes. These are *profile* figures without the codec, and include faster text parsers.

| | columns | readings | audit | whale | invoices | wide-time | pages |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 774 | 38 | 332 | 138 | 232 | 237, 259 | 1,556 |
| Now | 464 | 19 | 175 | 98 | 134 | 232, 234 | 1,012 |

Whole cold runs at `fcc4516`, in CPU seconds on 4 cores at scale 0.4, twice each, with their answers checked. They hold every other change
since 0.4.0 too. **`columns` is still behind DuckDB, and none of the three is twice as fast.**

| | 0.4.0 | Now | DuckDB |
|---|---|---|---|
| columns | 40.2, 42.1 | 29.9, 33.0 | 24.3, 26.0 |
| audit | 53.8, 54.8 | 31.7, 32.7 | 33.0, 37.0 |
| readings | 49.8, 50.9 | 36.7, 41.6 | 44.0, 45.7 |

In such runs this part takes 9 to 11 s on `columns`, 9 on `audit` and 5.5 on `readings`.

## Wrong guesses

- **That looking up a term beats multiplying.** In plain code it does not: six additions to memory are about 40 instructions, and a vector
  multiplication is about 9 a row. With two threads on a core, instructions are what counts. Terms pay only as one vector, side by side.
  So a row has two sums, one laid out by part for the multiplications and one by row for terms and long values. Ints share a dictionary
  only up to 1,024 entries.
- **That the time in `intoArray` was vector code which the JVM had not optimised.** The profiler charges most of a vector loop to its
  store. In a cold run on `columns`, those samples lay in optimised frames, and did not allocate.
- **That a helper of one line is always inlined.** After a loop it was not, so its vector went to the heap, and a short value took 54 ns
  in place of 10. The kernel now calls no helper. Only the allocation count showed it; every test passed.
- **That walking a page's lengths should be fused with hashing.** The walk was slow because each length waited for memory, 84 ns a value on
  `audit`. Loads that do not depend on each other overlap, so a loop that touches each cache line first was the cure.
- **That sharing is free.** An entry takes 108 bytes, and 500 columns of 1,024 ints no longer fitted a heap that had held them. A row
  group now shares at most 131,072 entries.

## A second read

0.4.0 decoded every column of a batch that held one wanted row, assembled every nested value, and repeated the read-back checks. Now one
reader decodes the key's columns in every row, and a second follows it with the others (`7da622b`). It opens them at a row group's first
wanted row, passes pages by their headers, and starts a new batch after a gap of 64 rows. That number is an estimate, and was not tuned.
Without its codecs, the second read is now 0.1 to 0.6 CPU seconds of a run, and 1.2 on `wide-48`. It was not timed apart from the lazy
fetching that came with it.

## What is left

`columns` still takes over 4 ns a value where its multiplications take 1, and nothing in its profile is above a tenth. About a quarter seems
to be the first touch of pages and dictionaries that were decompressed long before: 100 of them are open at once, 35 MB for pyarrow's. Reading a
row group one column at a time would avoid that, but would move every row's sums out of the cache instead, and was not tried. Also not
tried: unpacking indexes with vectors (about 2% of a run), and decompressing a large page in pieces that stay in the cache.

The matrix shows these costs beyond a plain column's, none of which a writer chooses by default or a benchmark table has much of: a Bloom
filter on plain values, 14 to 40 ns; `DELTA_BYTE_ARRAY`, 16; dates as text, 48; a plain UUID column by modulo, 15.
