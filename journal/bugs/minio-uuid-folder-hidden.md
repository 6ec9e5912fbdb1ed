# A folder that is named by a UUID stayed hidden on MinIO

**Found by** the third tester of input (a model).

**How it showed.** A batch `run-UUID/` with its `_SUCCESS` lay behind a deleted object of the same name. The shard was VERIFIED without its rows.

**Cause.** Names with a UUID were taken for files' names, and never probed.

**Fix.** Such a name is probed for a `_SUCCESS`, unless it ends in `.parquet`. Folders that are named like markers or like Hive's files are still not probed.

**Cost.** One more request in each listing for each such file on MinIO.

**Test.** `BlindSpotsTest`.
