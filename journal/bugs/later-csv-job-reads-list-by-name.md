# A later job of headerless CSV took another row for an erased one

**Found by** a reviewer (a model), by reading. A tester (a model) reproduced it.

**How it showed.** The archive had the rows `1,2` and `2,1`, and a job with the fields `id, a` announced the erasure of `id` 1. A job with the fields `a, id` was then released on the same file.
Its audit passed the loss of `2,1`, with no rows left to erase. The first job's audit still failed.

**Cause.** A list finds its fields by their places only for the jobs that shared the files when `erase` ran. Any other job read it by name.

**Fix.** A list does not apply to another job that has as many fields, and one of the list's names in another place. That job owes the rows until the erasure is repeated under it.
Going by place instead would be wrong for a migration that reorders the fields, and a list cannot tell the two apart.

**Cost.** Such a migration into headerless CSV now needs the repeat too, as one that renames the key does. Only the repeat's list recognises rows that come back there.

**Test.** `OtherJobsListsTest.aLaterJobThatSwapsTheKeysNameTakesNoOtherRowForAnErasedOne`, and `anErasureIsRepeatedAfterAMigrationThatReordersItsFields`.
