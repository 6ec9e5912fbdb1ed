# Tables in sibling folders shared an erasure, and months at the top did not

**Found by** a tester of erasures (a model).

**How it showed.** Erasing a tenant from `table=comments` let the audit of `table=invoices` pass that tenant's loss. Jobs over `month=1/ws={ws}/` and
`month=2/ws={ws}/` shared nothing, so the erasure closed with a month left.

**Cause.** Equal keys, disjoint ranges and one top folder were taken to mean one table.

**Fix.** That likeness now only makes `erase` ask for `--jobs`, and the act signs the list. See [the design](../jobs-of-an-erasure.md).

**Cost.** Scripts that erase across jobs with spelled-out folders must add `--jobs`.

**Test.** `ErasureJobsTest.aSimilarJobHasToBeNamedOrLeftOut`.
