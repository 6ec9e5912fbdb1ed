# Flipped bits against three engines

An archive must not pass if DuckDB, Polars or pyarrow misreads it or cannot open it. `BitFlipTest` flips single bits in twelve small files
that those three write, in every codec, both page versions, and with flat and nested types. Where shardproof still reads the same rows without
a fault, `tools/flips/engines.py` asks each engine for a full scan and some filters, and DuckDB for minimums and maximums. The answers must
be those for the intact file. The test tries 200 seeded flips of each file, and `-Dreader.flips` sets more.

## Rounds

With DuckDB 1.5.1, Polars 1.44.2 and pyarrow 25:

| Checks | Flips of each file | Passed | Of those, misread or rejected |
|---|---|---|---|
| parquet.thrift's required fields and types, and Arrow's schema | 3,000 | 6,783 | 163 |
| Also unknown fields, level histograms, runs, deltas, gzip and zstd | 4,000 | 8,568 | 1 |
| The same, with a twelfth file | All | 28,867 | 13 |
| Also groups' annotations, bounds of fixed length, and units of time | All | 28,900 | 6 |
| Also maps' annotations and the names of Arrow's fields; exact bounds only where DuckDB uses them | All | 29,057 | 0 |

## What is sound

Four flips turn a type of `ARROW:schema` into `date64`, `string_view` or `list_view`. pyarrow writes just such files, so they are right by
the format and by their writer, though an engine lacks the type. The trial excuses them. It also ignores the names of a map's key and
value, whether bytes are called text, and whether UTC is named.

To see that sound files still pass, 2,000 files of the three writers, over every type and their usual options, were read by 0.5.0 and by
the new reader. Two are newly refused, and rightly. DuckDB's version 2 packs the deltas of 32-bit integers in 33 bits, which the format
forbids and pyarrow rejects. DuckDB's ENUM has [false exact bounds](bugs/loose-exact-maximum.md).

## Decisions

- The rules come from the generated Thrift classes, so no second copy of parquet.thrift can drift.
- A footer may have unknown fields, since the format grows. A schema element, a page header and a union other than the logical type may
  not: there a flip drops an annotation, or makes Polars fail.
- Dremio once used the numbers of the Bloom filter's fields for a list. An exception for it was dropped, since Polars fails on such a field.
- Arrow's Java library verifies nothing, so `FlatTable` does what the engines' verifiers do.
- libdeflate takes streams that zlib rejects, so an archive's gzip pages go through [a strict decoder](other-codecs.md), and the JDK's zlib decides the rest.

## Cost and limits

Each archive file's footer and page headers are walked a second time. The cost was not timed. The pages of uncompared columns are not
read, and neither are the notes that pandas or Polars keep in a footer, such as the labels of a Polars Enum.
