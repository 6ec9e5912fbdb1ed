# Parquet's statistics of an uncompared column hid compared rows

**Found by** a reader of the journal (a model).

**How it showed.** An archive file's uncompared column had a minimum above one of its values. The file passed, although a filter on that column skips the whole row group.

**Cause.** Only compared columns were decoded, and every check hangs on the decoding.

**Fix.** `UncomparedLeaf` decodes each other leaf after its row group, and holds it to its statistics, page index, Bloom filter, dictionary and order, and to the values that an engine's filter misses. It works on stored values, so it needs no type of the job's, and covers a shredded variant too. It also covers a column that a table has dropped, since a table can gain a column without any change of its files. The reader's version rose to 7.

**Wrong turn.** A first version also refused DuckDB's irregular deltas in an uncompared column, which an existing test allows. What only spoils a column's own values, or fails a query that asks for them, still passes. A page that cannot be decoded at all is refused, since nothing then shows its statistics to be true.

**Cost.** We verified 3 million generated rows in 874 MB three times in turn, on a busy machine. With every column compared, the medians were 24.1 CPU seconds before and 22.8 after, which is within the noise. With the wide `payload` uncompared, they were 18.2 and 20.1.

**Test.** `ReadBackTest.theStatisticsOfAnUncomparedColumnAreChecked` and the two after it. The fuzzer now also reads each file with all columns uncompared.
