# The row encoding

**Problem.** The two sides of a comparison come from different writers. An RDS export holds a UUID or a timestamp as text,
and an archive holds the same value as 16 bytes or as microseconds. Equal meanings must give equal bytes, or every shard is
a false alarm. Different meanings must never do so, or history is lost.

**Choice.** Each value is a tag, a length of four bytes and a payload that depends only on the job's type and the value's
meaning ([docs/encoding.md](../docs/encoding.md)). A decoder in the tests, which knows no job, shows that this is injective.

These were weighed and not built:

| Option | Why not |
|---|---|
| Values as text with separators, as a SQL checksum does it | Needs escaping and a spelling for NULL, and formats every number of every row |
| The stored bytes | A change of integer width or timestamp unit becomes a difference |
| Timestamps as 64-bit nanoseconds | Covers 1677 to 2262 only. INT96 values 584 years apart would be equal, and a test holds such a pair. |
| Lengths and integers as varints | Shorter keys, but no fixed place for a value's words |

The fixed frame paid off later. Every payload of a fixed-size type fits two words, so one in-memory shape (`ColumnVector`)
and one set of hash loops serve all ten types. The encoding did not change when the reader and the hash were replaced.

## Where the line between a value and a fault runs

- **Exact conversions are accepted**, such as the double 3.0 as the `int` 3. A writer that sent integers through doubles is
  then caught as `altered`, with the keys, which tells an operator more than a refused file.
- **A misfit type is a fault only at its first value.** Writers give a column of NULLs any type; DuckDB makes it INT32.
- **Text is never a `float`.** "0.1" may be a rounded single or a rounded double, and these differ.
- **A dictionary is converted whole**, once. So an invalid entry is a fault even if no row uses it.
- **PostgreSQL's `infinity` and `NaN` are values of their own.** A Parquet timestamp cannot hold them, so an archive that
  wrote the largest number in their place differs, as it should.

## Text is the expensive form

In the first profile of narrow source files, the general timestamp parser took 13% of all samples, and UUIDs, read
through a table, 4%. A short way for the one form that exports use (`UtcText`, eight characters at a time) brought the
first to about 4.5%. It may only decline, never refuse, and a test compares it with the general parser on 100,000 sound and
damaged texts. Reading UUIDs eight digits at a time showed no gain in the profile: about 5% afterwards, of a smaller total.

## Test vectors

These belong to [version 1 of the encoding](../docs/encoding.md), which never changes. `EncodingTest` asserts each of them.

| Type | Value | Encoding |
|---|---|---|
| bool | `true` | `01 00000001 01` |
| int | `7` | `02 00000008 0000000000000007` |
| int | `-1` | `02 00000008 ffffffffffffffff` |
| int | `18446744073709551615` | `02 00000009 00ffffffffffffffff` |
| decimal | `-12.50` | `03 0000000c 00000001ffffffffffffff83` |
| decimal | `1200` | `03 0000000c fffffffe000000000000000c` |
| decimal | `0.00` | `03 0000000c 000000000000000000000000` |
| decimal | `NaN` | `03 00000001 00` |
| float | `-0.0` | `04 00000008 8000000000000000` |
| float | `NaN` | `04 00000008 7ff8000000000000` |
| string | `é` | `05 00000002 c3a9` |
| string |  | `05 00000000` |
| bytes | `00ff` | `06 00000002 00ff` |
| uuid | `0b6e7c1a-52f3-4d08-9a41-ffe0c3b2a197` | `07 00000010 0b6e7c1a52f34d089a41ffe0c3b2a197` |
| date | `1969-12-31` | `08 00000008 ffffffffffffffff` |
| date | `-infinity` | `08 00000001 ff` |
| timestamp | `2027-01-05 15:00:00.000000001+01` | `09 0000000c 000000006b3cf76000000001` |
| timestamp | `0001-01-01T00:00:00Z` | `09 0000000c fffffff1886e090000000000` |
| json | `{}` | `0a 00000002 7b7d` |
| time | `00:00:01.5` | `0b 00000008 0000000059682f00` |
| jsonb | `{"b": null, "a": [true]}` | `0c 00000021 0e0000001c 050000000161 0d00000006 010000000101 050000000162 0000000000` |
| interval | `P1Y-2DT-0.5S` | `10 0000001c 000000000000000c fffffffffffffffe ffffffffffffffff 1dcd6500` |
| jsonb | `null` | `0c 00000005 0000000000` |
| `list<string>` | `{a,NULL}` | `0d 0000000b 050000000161 0000000000` |
| `list<int>` | `{}` | `0d 00000000` |
| `map<string, bool>` | `b: true, a: NULL` | `0e 00000017 050000000161 0000000000 050000000162 010000000101` |
| `struct<x: bool, y: string>` | `NULL, a` | `0f 0000000b 0000000000 050000000161` |
