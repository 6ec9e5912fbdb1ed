# An export that died before its first file passed

**Found by** a tester of plain files and stores (a model).

**How it showed.** Spark left only an empty `shard=0/2/_temporary/0/` beside a finished batch. The shard was VERIFIED and released.

**Cause.** An empty `_temporary` was looked for only in folders that held a listed file, and above those.

**Fix.** The local walk enters every folder anyway, and now tells `ListingCheck` of each.

**Cost.** None.

**Test.** `LeftOutTest.anExportThatDiedBeforeItsFirstFileIsUnfinished`.
