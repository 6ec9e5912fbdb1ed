# An archive partitioned by a column named `shard` could not be described

**Found by** a tester (a model), who followed the manual on the unpacked release.

**How it showed.** No pattern could take the column from the folders, and `init` said that the archive lacked it.

**Cause.** `{shard}` always means the number of the shard.

**Fix.** That column is written `{column.shard}`, and `init` drafts it. Letting `{shard}` mean the column would have changed jobs that exist. `EditRule`, which looks for the placeholder of a released column, also missed one with a width, as in `{n:09}`, and now knows both.

**Cost.** None.

**Test.** `ColumnNamedShardTest`.
