# A refused shard kept its earlier list under `--out`

**Found by** the tester of clients, access and stress (a model).

**How it showed.** After a refused `release --out`, `shard-0.files0` still named a file that had changed.

**Cause.** Only a passed shard's list was touched.

**Fix.** `release --out` and `verify --release --out` remove the chosen shards' lists before they do anything that can fail.

**Cost.** None.

**Test.** `SafeAdviceTest.aRefusedShardKeepsNoEarlierList`.
