# Three things took a worker's memory outside its budget

**Found by** reading the code (a model).

| What | Cause | Fix | Test |
|---|---|---|---|
| Files with footers of 55 MB ended `verify` on one core with status 4. | A parsed footer takes several times its size. | Beyond its first megabyte, a row group is parsed again when it is needed. The same job then verified in 831 MB. | `MemoryTest.aLargeFooterTakesLittleMoreThanItsSize` |
| A huge `jsonb` value inside a list took its memory before it was refused. | A nested column's buffers were counted after they had grown. | They are counted before. | `MemoryTest.soIsOneInAList` |
| The summary of thousands of shards was resident whole during its upload. | It is mapped from the worker's disk. | The stores hand its pages back after each 8 MB. | `aMappedFileThatIsStoredDoesNotStayResident` in `StoreContract` |

**Cost.** A large footer is parsed up to five times. Its bytes still lie outside the readers' budget: at most 72 MB for each open file.
