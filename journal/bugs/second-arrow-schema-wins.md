# The last of two Arrow schemas won

**Found by** the tester of Parquet and values (a model).

**How it showed.** pyarrow read 5,000 s for a VERIFIED 5 s, from a file in which it had written `ARROW:schema` twice.

**Cause.** shardproof takes the last entry of a repeated key, and pyarrow the first.

**Fix.** An archive file is refused if the first gives another unit or calendar than the last. The last still decides what is hashed. A stale first schema that changes no unit is sound, since archivers often copy their source's metadata.

**Test.** `MisleadingArchiveTest.aRepeatedKeyHasOneMeaning`.
